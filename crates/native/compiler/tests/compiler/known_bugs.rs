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

#[test]
#[should_panic(expected = "sandbox-41: a server misses a jump that adds integers")]
fn a_server_finds_a_jump_that_the_named_site_makes_with_integers() {
    let program = Program::build("-O2 variants.c allocators.c");
    let armed = Armed::For(program.name_of("short_sum"));
    assert!(program.run("short_sum", armed).is_some());
    let fault = program.run("long_sum", armed);
    assert!(fault.is_some(), "sandbox-41: a server misses a jump that adds integers");
}

#[test]
#[should_panic(expected = "sandbox-41: a server misses a jump into the named object")]
fn a_server_finds_a_jump_from_another_object_into_the_named_one() {
    let program = Program::build("-O2 variants.c allocators.c");
    let armed = Armed::For(program.name_of("overrun"));
    assert!(program.run("far_jump", armed).is_some());
    let fault = program.run("aimed_at_the_named_block", armed);
    assert!(fault.is_some(), "sandbox-41: a server misses a jump into the named object");
}

#[test]
#[should_panic(expected = "checks-21: a correct jump is blocked at a named site")]
fn a_correct_jump_goes_ahead_at_a_named_site() {
    let program = Program::build("-O2 variants.c allocators.c");
    let case = "coming_back_to_another_block";
    assert_eq!(program.run(case, Armed::Fully), None);
    let fault = program.run(case, Armed::For(program.name_of("overrun")));
    assert!(fault.is_none(), "checks-21: a correct jump is blocked at a named site");
}
