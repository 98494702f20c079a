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

#[test]
#[should_panic(expected = "sandbox-41: a server misses a jump that another function makes")]
fn a_server_finds_a_jump_that_another_function_makes() {
    let program = Program::build("-O2 variants.c allocators.c");
    let armed = Armed::For(program.name_of("overrun"));
    assert!(program.run("far_jump", armed).is_some());
    let is_found = |case: &String| case.starts_with("stray") && program.run(case, armed).is_some();
    let has_any = program.cases().iter().any(is_found);
    assert!(has_any, "sandbox-41: a server misses a jump that another function makes");
}
