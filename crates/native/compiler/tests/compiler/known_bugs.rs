//! Open bugs. Each test passes only while its bug shows.

use crate::rig::{Armed, Program};

#[test]
#[should_panic(expected = "checks-6: a use after return is missed under a later frame")]
fn a_use_after_return_is_found_under_a_later_frame() {
    let program = Program::build("-O2 gaps.c");
    assert!(program.run("returned", Armed::Fully).is_some());
    let fault = program.run("returned_and_covered", Armed::Fully);
    assert!(fault.is_some(), "checks-6: a use after return is missed under a later frame");
}
