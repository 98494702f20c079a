//! Tests offsets that lead far from their object, or wrap around.

mod common;

use common::{Blank, Loaded, Native, bugs, lines_with, outcome};

const SOURCE: &str = include_str!("cases/distant_pointers.c");

fn program() -> Loaded {
    common::load(common::folder(SOURCE, &[]).path())
}

fn request(line: u8, offset: i64) -> Vec<u8> {
    [[line; 8], offset.to_le_bytes(), [1; 8], [1; 8]].concat()
}

/// Returns round numbers, random ones, and some near each other.
fn offsets() -> Vec<i64> {
    let mut rng = fastrand::Rng::with_seed(1);
    let round = (8..64).map(|bit| 1i64 << bit);
    let random: Vec<_> = (0..96).map(|turn| rng.i64(..) >> (turn % 32)).collect();
    let aimed = [1, 2].into_iter().flat_map(|slots| (-8..8).map(move |at| (slots << 41) + 16 * at));
    round.chain(random).chain(aimed).flat_map(|it| [it, it.wrapping_neg()]).collect()
}

/// Returns the first of the marked cases, and an offset, that a detection at a small offset does not block.
fn first_miss(mark: &str) -> Option<(u8, i64)> {
    let program = program();
    lines_with(SOURCE, mark).find_map(|line| {
        let signatures = Vec::from_iter(bugs(&program, &request(line, 40)));
        let is_blocked = |offset| common::is_blocked(&program, &signatures, &request(line, offset));
        assert!(is_blocked(41), "line {line}");
        Some((line, offsets().into_iter().step_by(7).find(|offset| !is_blocked(*offset))?))
    })
}

#[test]
fn a_detection_at_a_small_offset_blocks_every_other_offset() {
    assert_eq!(first_miss("BUG("), None);
}

#[test]
fn a_detection_at_a_wild_offset_blocks_the_smallest() {
    let program = program();
    for line in lines_with(SOURCE, "BUG(") {
        let signatures = Vec::from_iter(bugs(&program, &request(line, 1 << 60)));
        assert!(common::is_blocked(&program, &signatures, &request(line, 33)), "line {line}");
    }
}

/// Offsets between 2^46 and 2^47 either way are left out, since whether they wrap depends on where
/// the server put the object.
#[test]
fn a_check_wraps_for_the_offsets_that_wrap_it_natively() {
    let program = program();
    let mut offsets = offsets();
    offsets.retain(|offset| !((1 << 46) + 1..1 << 47).contains(&offset.unsigned_abs()));
    offsets.extend([0, 32, 33, -1]);
    let cases =
        lines_with(SOURCE, "WRAPS(").flat_map(|line| offsets.iter().map(move |it| (line, *it)));
    let (cases, requests): (Vec<_>, Vec<_>) = cases.map(|it| (it, request(it.0, it.1))).unzip();
    let native = Native::unoptimized(common::folder(SOURCE, &[]).path()).faults(&requests);
    assert!(native.contains(&true) && native.contains(&false));
    let verdicts = requests.iter().zip(native).zip(cases);
    let wrong = verdicts
        .filter(|((request, fault), _)| program.screen(request).unwrap().bugs.is_empty() == *fault);
    let wrong: Vec<_> = wrong.map(|((_, fault), case)| (case, fault)).collect();
    assert!(wrong.is_empty(), "{} wrong: {wrong:x?}", wrong.len());
}

#[test]
fn a_pointer_may_go_anywhere_if_it_comes_back_or_the_program_knew_the_way() {
    let program = program();
    for line in lines_with(SOURCE, "CLEAN(") {
        for offset in offsets().into_iter().step_by(3).chain([0, 31, 8 - (0x5000 << 32)]) {
            let outcome = program.screen(&request(line, offset)).unwrap();
            assert!(outcome.is_blank(), "line {line}, offset {offset:x}");
        }
        let mut padded = request(line, 1 << 50);
        padded.resize(65_536, 0);
        assert!(outcome(&program, &padded).is_blank(), "line {line}");
    }
}
