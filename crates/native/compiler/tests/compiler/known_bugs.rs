//! Open bugs. Each test passes only while its bug shows.

use cordon_native::Sides;

use crate::rig::{Armed, Program};

#[test]
#[should_panic(expected = "checks-6: a use after return is missed in unoptimised code")]
fn a_use_after_return_is_a_fault_in_unoptimised_code() {
    let program = Program::build("-O0 variants.c allocators.c");
    assert!(program.run("overrun_of_a_variable", Armed::Fully).is_some());
    assert!(
        program.run("returned", Armed::Fully).is_some(),
        "checks-6: a use after return is missed in unoptimised code"
    );
}

fn gaps() -> Program {
    Program::build("-O2 -rdynamic gaps.c")
}

#[test]
#[should_panic(expected = "checks-8: a library call's overrun is missed")]
fn text_that_iconv_stores_out_of_bounds_is_a_fault() {
    let program = gaps();
    assert!(program.run("scanned_text", Armed::Fully).is_some());
    let fault = program.run("converted_text", Armed::Fully);
    assert!(fault.is_some(), "checks-8: a library call's overrun is missed");
}

#[test]
#[should_panic(expected = "checks-9: a wild call that lands in code has no name")]
fn a_wild_call_that_lands_in_code_is_a_fault() {
    let program = gaps();
    assert!(program.run("call_into_nothing", Armed::Fully).is_some());
    let fault = program.run("call_into_code", Armed::Fully);
    assert!(fault.is_some(), "checks-9: a wild call that lands in code has no name");
}

#[test]
#[should_panic(expected = "checks-10: an under-read with no base has no side")]
fn an_under_read_through_a_stored_pointer_has_a_side() {
    let program = gaps();
    let sides = |case| program.run(case, Armed::Fully).unwrap().sides;
    assert_eq!(sides("under_read_by_index"), Sides::Before);
    let stored = sides("under_read_by_stored_pointer");
    assert!(stored == Sides::Before, "checks-10: an under-read with no base has no side");
}

#[test]
#[should_panic(expected = "checks-11: an armed program cannot name its functions")]
fn an_armed_program_can_look_up_its_functions_names() {
    let program = gaps();
    assert_eq!(program.run("naming_a_caller", Armed::Not), None);
    let fault = program.run("naming_a_caller", Armed::Fully);
    assert!(fault.is_none(), "checks-11: an armed program cannot name its functions");
}
