//! Tests what a signature covers: every variant of its bug, no other bug, and nothing that is
//! tolerated.

mod common;

use std::collections::BTreeSet;
use std::sync::LazyLock;

use common::{bugs, outcome};
use cordon_sandbox::{Error, Outcome, Program};

const SOURCE: &str = include_str!("cases/bugs.c");
const ONE_BYTE_TOO_MANY: &[u8] = b"t\0\x02\x08\0";

static PROGRAM: LazyLock<Program> =
    LazyLock::new(|| common::load_with(SOURCE, &[ONE_BYTE_TOO_MANY], "short_read_bytes = 16"));

fn record(letter: char, data: impl AsRef<[u8]>) -> Vec<u8> {
    let data = data.as_ref();
    [&[letter as u8][..], &(data.len() as u16).to_be_bytes(), data].concat()
}

/// Returns the variants of each bug in `cases/bugs.c`. Each is meant to be the last record of its
/// request.
fn variants() -> Vec<Vec<Vec<u8>>> {
    fn each<T: AsRef<[u8]>>(letter: char, all: &[T]) -> Vec<Vec<u8>> {
        all.iter().map(|data| record(letter, data)).collect()
    }
    let long = |start: &str, length: usize| format!("{start}{}", "z".repeat(length - start.len()));
    vec![
        each('a', &[long("", 9), long("", 20_000)]),
        each('b', &[long("", 9), long("", 300)]),
        each('c', &[long("", 25), "A".repeat(25), long("!", 99), long("%", 24)]),
        each('d', &[[0, 16, 0], [0, 32, 1], [0, 64, 0], [100, 0, 1], [255, 255, 0], [128, 0, 1]]),
        each('e', &[[200, 0], [200, 1], [250, 1]]),
        each('f', &[[30], [99]]),
        each('g', &["&", "k&", "((((k&&&text", &format!("{}a&", "(".repeat(5000))]),
        each('h', &[long("u", 8), long("u", 50), long("", 12), long("", 99)]),
        each('i', &[4, 8, 1024].map(|full| long("", full) + "!")),
        each('j', &["qr", "qw", "xr", "xw"]),
        each('l', &[long("", 5), long("", 3000)]),
        each('m', &[long("s", 10), long("h", 10), long("r", 10)]),
        each('n', &["", "z"]),
        each('o', &[[1], [30], [39], [40], [45], [60]]),
        each('q', &["", "z", "zz", "zzz"]),
        each('r', &[&[1][..], &[255, 0], &[127, 0, 0]]),
        each('s', &[long("", 18), long("", 21), long("", 24), long("", 40), long("n", 8)]),
        each('A', &[[30], [255]]),
        each('B', &[[30], [255]]),
        each('C', &[long("u", 8), long("", 12)]),
        each('D', &[[3, 0], [200, 0], [3, 1], [99, 1], [3, 2], [250, 2]]),
        each('E', &[[30], [255]]),
        each('F', &[[30], [255]]),
        each('G', &["", "z"]),
        each('H', &[[9, 0], [200, 0], [3, 1], [99, 1], [3, 2]]),
        each('I', &[[3, 0], [200, 0], [3, 1], [99, 1]]),
        each('J', &[[9, 0], [200, 0], [3, 1], [99, 1]]),
        each('L', &[long("t", 9), long("t", 99), long("", 17)]),
        each('M', &["1".repeat(8), "1.5".to_string() + &"0".repeat(200)]),
        each('N', &[vec![4], vec![9; 100], [200, 5, 90].repeat(50)]),
        each('O', &["zz", "zzz"]),
        each('P', &[8, 9, 5000].map(|digits| "1".repeat(digits))),
        each('Q', &[17, 24, 30, 259].map(|length| long("", length))),
        each('R', &["zzzz"]),
        each('S', &[long("", 9), long("", 300)]),
        each('t', &[[8, 1], [9, 0], [200, 0]]),
        each('u', &[[8, 0]]),
    ]
}

/// Seven bugs misuse several objects, and so have several names. One of those has variants that are
/// only short over-reads, which is the documented limit.
#[test]
fn every_variant_of_a_bug_has_the_same_signature_or_is_reported_by_the_guard() {
    let (mut split, mut missed) = (BTreeSet::new(), BTreeSet::new());
    for variants in variants() {
        let signature = bugs(&PROGRAM, &variants[0]);
        for variant in &variants {
            let padded = [record('.', vec![0; 65_533 - variant.len()]), variant.clone()].concat();
            assert_eq!(bugs(&PROGRAM, &padded), bugs(&PROGRAM, variant));
            if signature.len() != 1 || bugs(&PROGRAM, variant) != signature {
                split.insert(char::from(variant[0]));
            }
            if !variants.iter().all(|detected| common::stops(&PROGRAM, detected, variant)) {
                missed.insert(char::from(variant[0]));
            }
        }
    }
    assert_eq!([split, missed].map(String::from_iter), ["CGLhmqs", "q"]);
}

#[test]
fn no_bug_s_signature_blocks_another() {
    let (all, mut mistaken) = (variants(), BTreeSet::new());
    for (bug, detected) in all.iter().map(|variants| &variants[0]).enumerate() {
        let others = [&all[..bug], &all[bug + 1..]].concat().concat();
        let blocked = others.iter().filter(|other| common::blocks(&PROGRAM, detected, other));
        mistaken.extend(blocked.map(|other| [detected[0], other[0]].map(char::from)));
    }
    assert!(mistaken.is_empty(), "{mistaken:?}");
}

#[test]
fn a_copy_of_the_whole_request_and_a_copy_of_a_part_block_each_other() {
    let whole = outcome(&PROGRAM, &record('K', "text"));
    let part = outcome(&PROGRAM, &[record('.', ""), record('K', "text")].concat());
    for (detected, variant) in [(&whole, &part), (&part, &whole)] {
        assert!(
            detected.bugs.len() == 1
                && variant.names(|_| false).any(|name| name == detected.bugs[0])
        );
    }
}

#[test]
fn no_fault_hides_a_later_one() {
    let all: Vec<_> = variants().concat();
    for later in &all {
        let signature = bugs(&PROGRAM, later);
        for earlier in all.iter().map(Vec::as_slice).chain([ONE_BYTE_TOO_MANY]) {
            let found: BTreeSet<_> =
                outcome(&PROGRAM, &[earlier, later].concat()).names(|_| false).collect();
            assert!(found.is_superset(&signature), "{:?} hides {:?}", &earlier[..4], &later[..4]);
        }
    }
}

#[test]
fn a_wrapper_s_fault_does_not_rename_its_caller_s() {
    let signature = bugs(&PROGRAM, &record('R', "zzzz"));
    let found: BTreeSet<_> = outcome(&PROGRAM, &record('R', "!zzz")).names(|_| false).collect();
    assert!(found.is_superset(&signature));
}

#[test]
fn a_tolerated_write_neither_makes_a_bug_nor_hides_one() {
    let (tolerated_write, exploit) = (record('T', ""), record('a', [0; 9]));
    let program = common::load(common::folder(SOURCE, &[&tolerated_write]).path());
    assert_eq!(outcome(&program, &record('T', "z")), Outcome::default());
    let request = [tolerated_write, record('Z', "").repeat(100), exploit.clone()].concat();
    assert_eq!(outcome(&program, &request), outcome(&program, &exploit));
}

#[test]
fn reading_back_a_tolerated_overflow_makes_no_bug() {
    let benign = [record('Q', "z".repeat(30)), record('S', "z".repeat(30))];
    let program = common::load(common::folder(SOURCE, &[&benign[0], &benign[1]]).path());
    for request in [record('Q', "y".repeat(30)), record('S', "y".repeat(20))] {
        assert_eq!(outcome(&program, &request), Outcome::default());
    }
}

#[test]
fn huge_allocations_do_not_hide_a_bug() {
    let exploit = record('a', [0; 9]);
    for letter in ['y', 'z', 'Z'] {
        let request = [record(letter, "").repeat(20_000), exploit.clone()].concat();
        assert_eq!(outcome(&PROGRAM, &request), outcome(&PROGRAM, &exploit), "{letter}");
    }
}

#[test]
fn a_request_that_trips_several_bugs_names_each() {
    let parts = [record('a', [0; 9]), record('b', [0; 9]), record('j', "xr")];
    let each: BTreeSet<_> = parts.iter().flat_map(|part| bugs(&PROGRAM, part)).collect();
    assert_eq!((each.len(), &each), (3, &bugs(&PROGRAM, &parts.concat())));
}

#[test]
fn endless_recursion_is_one_bug_and_deep_recursion_is_none() {
    let depths = [5000, 9000, 65_000].map(|depth| bugs(&PROGRAM, &record('k', vec![1; depth])));
    assert!(depths[0].is_empty() && depths[1].len() == 1 && depths[1] == depths[2]);
    assert_eq!(outcome(&PROGRAM, &record('g', [b'('; 65_000])), Outcome::default());
}

#[test]
fn a_tolerated_fault_is_clean_and_is_explained() {
    PROGRAM.check_tolerance().unwrap();
    assert_eq!(outcome(&PROGRAM, &ONE_BYTE_TOO_MANY.repeat(10_000)), Outcome::default());
    let [fault] = &PROGRAM.explain(ONE_BYTE_TOO_MANY).unwrap()[..] else { panic!("one fault") };
    let line = SOURCE.lines().position(|line| line.starts_with("static long touch")).unwrap() + 1;
    assert_eq!((fault.kind, fault.tolerated, fault.extent), ("heap-buffer-overflow", true, 1));
    assert_eq!((&*fault.function, &*fault.file, fault.line as usize), ("touch", "harness.c", line));
}

/// The one way to block a legitimate request, and its remedy. See docs/signatures.md.
#[test]
fn a_fault_that_the_benign_requests_miss_is_a_bug_until_it_is_enrolled() {
    let legitimate = record('u', [8, 0]);
    assert_eq!(bugs(&PROGRAM, &legitimate).len(), 1);

    let enrolled = common::folder(SOURCE, &[ONE_BYTE_TOO_MANY, &legitimate]);
    assert_eq!(cordon_sandbox::build(enrolled.path()).unwrap().warnings.len(), 2);
    let upgraded = common::load(enrolled.path());
    assert!(bugs(&upgraded, &legitimate).is_empty());
    assert_eq!(bugs(&upgraded, &record('u', [8, 1])).len(), 1);
}

#[test]
fn what_the_sanitizer_lets_pass_is_not_reported() {
    for letter in ['p', 'v'] {
        assert_eq!(outcome(&PROGRAM, &record(letter, "")), Outcome::default());
    }
}

#[test]
fn running_out_of_budget_is_not_an_exploit_and_does_not_undo_one() {
    let endless = outcome(&PROGRAM, &record('w', ""));
    assert!(endless.over_budget && endless.bugs.is_empty());
    let both = outcome(&PROGRAM, &[record('a', [0; 9]), record('w', "")].concat());
    assert!(both.over_budget && both.bugs.len() == 1);
    assert!(both.reportable == both.bugs);
    assert!(matches!(PROGRAM.run(&[0; 65_537]), Err(Error::TooLarge { .. })));
}

#[test]
fn a_request_sees_nothing_of_those_before_or_beside_it() {
    let once = |blocks| record('x', vec![0; blocks]);
    assert_eq!(bugs(&PROGRAM, &once(20).repeat(2)).len(), 1);
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                for blocks in [20, 20, 3000, 3000].repeat(10) {
                    assert_eq!(outcome(&PROGRAM, &once(blocks)), Outcome::default());
                    outcome(&PROGRAM, &[once(blocks), record('w', "")].concat());
                }
            });
        }
    });
}
