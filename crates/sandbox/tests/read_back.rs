//! Tests that the bytes which a fault wrote can be read back by any means, so that the fault hides
//! no later bug.

mod common;

use common::{bugs, outcome};
use cordon_sandbox::{Outcome, Program};

const SOURCE: &str = include_str!("cases/read_back.c");
/// The index that overflows `second`.
const BUG: u8 = 4;

fn lines(start: &str) -> impl Iterator<Item = u8> {
    let lines = (1..).zip(SOURCE.lines());
    lines.filter(move |(_, line)| line.trim_start().starts_with(start)).map(|(number, _)| number)
}

fn hides(program: &Program, request: &[u8]) -> bool {
    !bugs(program, request).is_superset(&bugs(program, &[0, BUG]))
}

#[test]
fn no_way_of_reading_a_fault_back_hides_the_next_bug() {
    let program = common::load(common::folder(SOURCE, &[]).path());
    assert!(hides(&program, &[0, 0]));
    let hiding: Vec<_> = lines("CASE(").filter(|line| hides(&program, &[*line, BUG])).collect();
    assert!(hiding.is_empty(), "lines {hiding:?}");
}

#[test]
fn reading_back_a_tolerated_fault_does_not_hide_the_next_bug() {
    let benign: Vec<_> = lines("CASE(").map(|line| [line, 0]).collect();
    let benign: Vec<_> = benign.iter().map(|request| &request[..]).collect();
    let program = common::load(common::folder(SOURCE, &benign).path());
    for line in lines("CASE(") {
        // A server may have reused an object that is gone, so a request that uses its bytes is unchecked.
        let depends_on_guess =
            SOURCE.lines().nth(line as usize - 1).unwrap().ends_with("/* gone */");
        let expected = Outcome { depends_on_guess, ..Outcome::default() };
        assert_eq!(outcome(&program, &[line, 1]), expected, "line {line}");
        let mut expected = outcome(&program, &[0, BUG]);
        assert_eq!(program.run(&[line, BUG]).unwrap(), expected, "line {line}");
        // A signature still blocks it, but the guard does not report a bug that needs those bytes.
        if depends_on_guess {
            expected.reportable.clear();
        }
        let screened = Outcome { guesses: Vec::new(), ..program.screen(&[line, BUG]).unwrap() };
        assert_eq!(screened, expected, "line {line}");
    }
}

/// Random writes, copies and library calls must see the same bytes in objects that are too small as
/// in large ones.
#[test]
fn what_lies_outside_an_object_behaves_as_memory() {
    let program = common::load(common::folder(SOURCE, &[]).path());
    let mut rng = fastrand::Rng::with_seed(1);
    for steps in 1..=12 {
        for line in lines("PLAY(").flat_map(|line| [line; 300]) {
            let script = std::iter::repeat_with(|| rng.u8(..)).take(4 * steps);
            let request: Vec<_> = [line, BUG].into_iter().chain(script).collect();
            assert!(!hides(&program, &request), "{request:?}");
        }
    }
    let correct = lines("PLAY(").last().unwrap();
    for _ in 0..1000 {
        let script = std::iter::repeat_with(|| rng.u8(..)).take(80);
        let request: Vec<_> = [correct, 0].into_iter().chain(script).collect();
        assert_eq!(outcome(&program, &request), Outcome::default(), "{request:?}");
    }
}
