//! Tests the ways in which an attacker could try to evade a signature. `journal/review.md` says how
//! they were found.

mod common;

use std::sync::LazyLock;

use common::{blocks, bugs, outcome};
use cordon_sandbox::{Outcome, Program};

const SOURCE: &str = include_str!("cases/evasions.c");

static PROGRAM: LazyLock<Program> =
    LazyLock::new(|| common::load(common::folder(SOURCE, &[]).path()));

fn request(letter: u8, first: i64, second: i64) -> Vec<u8> {
    [&[letter][..], &first.to_le_bytes(), &second.to_le_bytes()].concat()
}

#[test]
fn a_cursor_that_follows_its_block_overruns_it_under_the_same_name() {
    assert_eq!(outcome(&PROGRAM, &request(b'r', 1, 64)), Outcome::default());
    assert_eq!(bugs(&PROGRAM, &request(b'r', 1, 65)), bugs(&PROGRAM, &request(b'r', 0, 17)));
}

#[test]
fn an_index_that_changes_the_generation_is_the_same_bug() {
    let variants = [4, i32::MAX.into(), i32::MIN.into()].map(|index| request(b'i', index, 9));
    for variant in &variants {
        assert!(blocks(&PROGRAM, &variants[0], variant) && blocks(&PROGRAM, variant, &variants[0]));
    }
}

#[test]
fn a_small_number_in_a_function_pointer_is_a_fault_that_the_guard_reports() {
    assert_eq!(outcome(&PROGRAM, &request(b'f', 4, 1)), Outcome::default());
    for (depth, state) in [5, 6, 9].into_iter().flat_map(|depth| (0..9).map(move |it| (depth, it)))
    {
        let reportable = outcome(&PROGRAM, &request(b'f', depth, state)).reportable;
        assert!(!reportable.is_empty(), "{depth} {state}");
    }
}

#[test]
fn a_missing_check_is_one_bug_however_deep_the_reader_is() {
    let variants = [0, 1, 2].map(|kind| request(b'h', kind, 0));
    for detected in &variants {
        assert!(
            variants.iter().all(|variant| blocks(&PROGRAM, detected, variant)),
            "{}",
            detected[1]
        );
    }
}

#[test]
fn a_cursor_that_is_moved_too_far_is_one_bug_whoever_reads_first() {
    let [alone, behind] = [0, 1].map(|calls| request(b'c', 1000, calls));
    assert!(blocks(&PROGRAM, &alone, &behind) && blocks(&PROGRAM, &behind, &alone));
}

#[test]
fn a_stale_pointer_never_becomes_valid_again() {
    for calls in 0..1000 {
        assert_eq!(bugs(&PROGRAM, &request(b's', calls, 0)), bugs(&PROGRAM, &request(b's', 0, 0)));
    }
}

#[test]
fn a_long_loop_runs_its_course_or_leaves_the_replay_unfinished() {
    assert!(blocks(&PROGRAM, &request(b'r', 0, 17), &request(b'l', 65_535, 17)));
    let runaway = outcome(&PROGRAM, &request(b'l', 1 << 20, 17));
    assert!(runaway.over_budget && !runaway.reportable.is_empty());
}

#[test]
fn a_bug_is_proved_whether_its_fault_comes_before_or_after_many_others() {
    let [later, absent] = [request(b'r', 0, 17), request(b'i', 4, 0)].map(|it| bugs(&PROGRAM, &it));
    let long = request(b'l', 60_000, 17);
    let found = outcome(&PROGRAM, &long).reportable;
    assert!(found.len() == 2 && later.contains(&found[1]));
    assert!(found.iter().all(|bug| PROGRAM.proves(&long, *bug).unwrap()));
    assert!(absent.iter().all(|bug| !PROGRAM.proves(&long, *bug).unwrap()));
}

#[test]
fn using_up_the_checks_before_the_second_guess_hides_nothing() {
    assert!(blocks(&PROGRAM, &request(b'r', 0, 17), &request(b'g', 1, 0)));
    assert!(PROGRAM.screen(&request(b'g', 200_000, 0)).unwrap().over_budget);
}

#[test]
fn no_offset_turns_a_pointer_into_one_whose_use_is_excused() {
    for slots in 1..100 {
        assert_eq!(bugs(&PROGRAM, &request(b'o', -slots << 41, 17)).len(), 1, "{slots}");
    }
}

#[test]
fn a_tolerated_fault_is_tolerated_whether_or_not_its_block_holds_the_whole_request() {
    for [benign, other] in [["ab\ncd\n", "ab"], ["ab", "ab\ncd\n"]] {
        let program = common::load(common::folder(SOURCE, &[benign.as_bytes()]).path());
        assert_eq!(outcome(&program, other.as_bytes()), Outcome::default());
    }
}

/// The pointer is forged to lead into the stack's object, which must not include the scratch
/// memory.
#[test]
fn a_read_of_any_address_sees_nothing_of_an_earlier_request() {
    let program = common::load(common::folder(SOURCE, &[]).path());
    for address in [4096, 1 << 19] {
        let probe = request(b'p', 5 << 40 | 1 << 33 | address, 7);
        let before = outcome(&program, &probe);
        outcome(&program, &request(b'w', 0, 7));
        assert_eq!(outcome(&program, &probe), before);
    }
}
