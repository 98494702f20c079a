//! Tests what a signature covers: every variant of its bug, and nothing that is
//! tolerated.

mod common;

use std::collections::BTreeSet;

use common::{Blank, Loaded, Verdict, blocks, bugs, outcome};
use cordon_sandbox::Error;

const SOURCE: &str = include_str!("cases/bugs.c");
const ONE_BYTE_TOO_MANY: &[u8] = b"t\0\x02\x08\0";

fn program() -> Loaded {
    common::load_with(SOURCE, &[ONE_BYTE_TOO_MANY], "short_read_bytes = 16")
}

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
    ]
}

/// `q` has variants that are short reads. The other exceptions are an open bug.
#[test]
fn any_detection_stops_every_variant_of_its_bug() {
    let (program, mut missed) = (program(), Vec::new());
    for mut variants in variants() {
        let letter = char::from(variants[0][0]);
        variants
            .push([record('.', vec![0; 65_533 - variants[0].len()]), variants[0].clone()].concat());
        let verdict = common::weakest_verdict(&program, &variants);
        let weakest = match letter {
            'd' | 's' => Verdict::Allow,
            'q' | 'H' | 'I' => Verdict::Unchecked,
            _ => Verdict::Hold,
        };
        if verdict > weakest {
            missed.push((letter, verdict));
        }
    }
    assert_eq!(missed, []);
}

#[test]
fn a_copy_of_the_whole_request_and_a_copy_of_a_part_block_each_other() {
    let (program, whole) = (program(), record('K', "text"));
    let part = [record('.', ""), whole.clone()].concat();
    assert!(blocks(&program, &whole, &part) && blocks(&program, &part, &whole));
}

/// A replay ends at a write that could change what follows. The guard then reports that write.
#[test]
fn no_fault_lets_a_later_one_through() {
    let program = program();
    let (later, mut hiding) = (record('a', [0; 9]), Vec::new());
    let signatures = Vec::from_iter(bugs(&program, &later));
    for earlier in variants().concat().iter().map(Vec::as_slice).chain([ONE_BYTE_TOO_MANY]) {
        if !common::is_stopped(&program, &signatures, &[earlier, &later].concat()) {
            hiding.push(earlier.escape_ascii().to_string());
        }
    }
    assert_eq!(hiding, [""; 0]);
}

#[test]
fn a_wrapper_s_fault_does_not_rename_its_caller_s() {
    assert!(blocks(&program(), &record('R', "zzzz"), &record('R', "!zzz")));
}

#[test]
fn a_tolerated_write_neither_makes_a_bug_nor_hides_one() {
    let (tolerated_write, exploit) = (record('T', ""), record('a', [0; 9]));
    let program = common::load(common::folder(SOURCE, &[&tolerated_write]).path());
    assert!(outcome(&program, &tolerated_write).is_blank());
    let request = [tolerated_write, record('Z', "").repeat(10), exploit.clone()].concat();
    assert_eq!(outcome(&program, &request), outcome(&program, &exploit));
}

#[test]
fn reading_back_a_tolerated_overflow_makes_no_bug() {
    let benign = [record('Q', "z".repeat(30)), record('S', "z".repeat(30))];
    let program = common::load(common::folder(SOURCE, &[&benign[0], &benign[1]]).path());
    for request in [record('Q', "y".repeat(30)), record('S', "y".repeat(20))] {
        assert!(outcome(&program, &request).is_blank());
    }
}

#[test]
fn huge_allocations_do_not_hide_a_bug() {
    let program = program();
    let exploit = record('a', [0; 9]);
    for letter in ['y', 'z', 'Z'] {
        let request = [record(letter, "").repeat(20), exploit.clone()].concat();
        assert_eq!(outcome(&program, &request), outcome(&program, &exploit), "{letter}");
    }
}

#[test]
fn a_request_that_trips_several_bugs_names_each() {
    let program = program();
    let parts = [record('j', "xr"), record('d', [0, 16, 0]), record('a', [0; 9])];
    let each: BTreeSet<_> = parts.iter().flat_map(|part| bugs(&program, part)).collect();
    assert_eq!((each.len(), &each), (3, &bugs(&program, &parts.concat())));
}

#[test]
fn endless_recursion_is_one_bug_and_deep_recursion_is_none() {
    let program = program();
    let depths = [5000, 9000, 65_000].map(|depth| bugs(&program, &record('k', vec![1; depth])));
    assert!(depths[0].is_empty() && depths[1].len() == 1 && depths[1] == depths[2]);
    assert!(outcome(&program, &record('g', [b'('; 65_000])).is_blank());
}

#[test]
fn a_tolerated_fault_is_clean_and_is_explained() {
    let program = program();
    program.check_tolerance().unwrap();
    assert!(outcome(&program, &ONE_BYTE_TOO_MANY.repeat(10_000)).is_blank());
    let [fault] = &program.explain(ONE_BYTE_TOO_MANY).unwrap()[..] else { panic!("one fault") };
    let line = SOURCE.lines().position(|line| line.starts_with("static long touch")).unwrap() + 1;
    assert_eq!((fault.kind, fault.tolerated, fault.extent), ("heap-buffer-overflow", true, 1));
    assert_eq!((&*fault.function, &*fault.file, fault.line as usize), ("touch", "harness.c", line));
}

/// The one way to block a legitimate request, and its remedy. See docs/signatures.md.
#[test]
fn a_fault_that_the_benign_requests_miss_is_a_bug_until_it_is_enrolled() {
    let program = program();
    let legitimate = record('d', [0, 16, 0]);
    assert_eq!(bugs(&program, &legitimate).len(), 1);

    let enrolled = common::folder(SOURCE, &[ONE_BYTE_TOO_MANY, &legitimate]);
    assert_eq!(cordon_sandbox::build(enrolled.path()).unwrap().warnings.len(), 2);
    let upgraded = common::load(enrolled.path());
    assert!(bugs(&upgraded, &legitimate).is_empty());
    assert_eq!(bugs(&upgraded, &record('d', [0, 16, 1])).len(), 1);
}

#[test]
fn what_the_sanitizer_lets_pass_is_not_reported() {
    let program = program();
    for letter in ['p', 'v'] {
        assert!(outcome(&program, &record(letter, "")).is_blank());
    }
}

#[test]
fn running_out_of_budget_is_not_an_exploit_and_does_not_undo_one() {
    let program = common::load_with(SOURCE, &[], common::SHORT_BUDGET);
    let endless = program.screen(&record('w', "")).unwrap();
    assert!(endless.is_unfinished() && endless.bugs.is_empty());
    let both = program.screen(&[record('a', [0; 9]), record('w', "")].concat()).unwrap();
    assert!(both.is_unfinished() && both.bugs.len() == 1);
    assert!(both.reportable == both.bugs);
    assert!(matches!(program.run(&[0; 65_537]), Err(Error::TooLarge { .. })));
}

#[test]
fn a_fault_that_only_the_guards_own_replay_trips_is_not_reported() {
    let source = format!(
        "#include <sys/stat.h>
        __attribute__((noinline)) static volatile char *block(void) {{ return malloc(8); }}
        __attribute__((noinline)) static void boom(int at) {{ volatile char room[4]; room[at] = 1; }}
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {{
            volatile char *first = block(), *second = block(), *third = malloc(8), *fourth = malloc(8);
            struct stat file;
            if (size != 1) return 0;
            if (*data == 'o') first[size + 7] = 1;
            if (*data == 'a') boom(size + 3);
            if (*data == 's' && labs(second - first) > 8192 && labs(fourth - third) < 8192) boom(size + 3);
            if (*data == 'd' && !fstat(fileno(fopen(\"/tmp/new\", \"w\")), &file) && file.st_mtime != {})
                boom(size + 3);
            return 0;
        }}",
        cordon_replay::FIXED_DATE
    );
    let program = common::load(common::folder(&source, &[]).path());
    let overrun = cordon_native::BugName::from_id(program.run(b"o").unwrap().bugs[0]).unwrap();
    program.native().unwrap().arm(&[overrun]);
    // The others need only the named blocks to be spaced out, or a new file to have today's date.
    for (request, reportable) in [(b"a", 1), (b"s", 0), (b"d", 0)] {
        let outcome = program.screen(request).unwrap();
        assert_eq!((outcome.bugs.len(), outcome.reportable.len()), (1, reportable), "{request:?}");
    }
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "sandbox-41: a variant is not stopped")]
    fn a_detection_stops_variants_that_fault_elsewhere_or_land_in_valid_memory() {
        let (program, mut bugs) = (program(), variants());
        bugs.retain(|variants| b"dsHI".contains(&variants[0][0]));
        let is_stopped = |it: &Vec<_>| common::weakest_verdict(&program, it) <= Verdict::Hold;
        assert!(bugs.iter().any(is_stopped), "sandbox-41: a variant is not stopped");
    }
}
