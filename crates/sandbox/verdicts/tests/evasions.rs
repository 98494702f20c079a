//! Tests the ways in which an attacker could try to evade a signature. `journal/runs/review.md` says how
//! they were found.

mod common;

use common::{Blank, Loaded, blocks, bugs, outcome};

const SOURCE: &str = include_str!("cases/evasions.c");

fn program() -> Loaded {
    common::load(common::folder(SOURCE, &[]).path())
}

fn request(letter: u8, first: i64, second: i64) -> Vec<u8> {
    [&[letter][..], &first.to_le_bytes(), &second.to_le_bytes()].concat()
}

#[test]
fn a_cursor_that_follows_its_block_overruns_it_as_the_same_bug() {
    let program = program();
    assert!(outcome(&program, &request(b'r', 1, 64)).is_blank());
    assert!(blocks(&program, &request(b'r', 0, 17), &request(b'r', 1, 65)));
}

#[test]
fn an_index_that_changes_the_generation_is_the_same_bug() {
    let program = program();
    let variants = [4, i32::MAX.into(), i32::MIN.into()].map(|index| request(b'i', index, 9));
    for variant in &variants {
        assert!(blocks(&program, &variants[0], variant) && blocks(&program, variant, &variants[0]));
    }
}

#[test]
fn a_small_number_in_a_function_pointer_is_a_fault() {
    let program = program();
    assert!(outcome(&program, &request(b'f', 4, 1)).is_blank());
    for (depth, state) in [6, 9].into_iter().flat_map(|depth| (0..9).map(move |it| (depth, it))) {
        assert_eq!(bugs(&program, &request(b'f', depth, state)).len(), 1, "{depth} {state}");
    }
}

#[test]
fn a_missing_check_is_one_bug_however_deep_the_reader_is() {
    let program = program();
    let variants = [0, 1, 2].map(|kind| request(b'h', kind, 0));
    for detected in &variants {
        assert!(
            variants.iter().all(|variant| blocks(&program, detected, variant)),
            "{}",
            detected[1]
        );
    }
}

#[test]
fn a_cursor_that_is_moved_too_far_is_one_bug_whoever_reads_first() {
    let program = program();
    let [alone, behind] = [0, 1].map(|calls| request(b'c', 1000, calls));
    assert!(blocks(&program, &alone, &behind) && blocks(&program, &behind, &alone));
}

#[test]
fn a_stale_pointer_never_becomes_valid_again() {
    let program = program();
    let signatures = Vec::from_iter(bugs(&program, &request(b's', 0, 0)));
    let passes =
        |calls: &i64| !common::is_blocked(&program, &signatures, &request(b's', *calls, 0));
    assert_eq!((0..1000).step_by(9).find(passes), None);
}

#[test]
fn a_long_overflow_before_a_known_bug_is_reported() {
    let program = program();
    let signatures = Vec::from_iter(bugs(&program, &request(b'r', 0, 17)));
    for length in [65, 65_535, 1 << 20] {
        assert!(common::is_stopped(&program, &signatures, &request(b'l', length, 17)), "{length}");
    }
}

#[test]
fn no_offset_turns_a_pointer_into_one_whose_use_is_excused() {
    let program = program();
    for slots in 1..100 {
        assert_eq!(bugs(&program, &request(b'o', -slots << 41, 17)).len(), 1, "{slots}");
    }
}

#[test]
fn a_tolerated_fault_is_tolerated_whether_or_not_its_block_holds_the_whole_request() {
    for [benign, other] in [["ab\ncd\n", "ab"], ["ab", "ab\ncd\n"]] {
        let program = common::load(common::folder(SOURCE, &[benign.as_bytes()]).path());
        assert!(outcome(&program, other.as_bytes()).is_blank());
    }
}
