//! Tests that correct programs trip no fault, and that the sandbox leaves a request unchecked
//! wherever it cannot do what a server does.

mod common;

use std::path::Path;

use common::{Native, lines_with};

const HARNESS: &str = include_str!("cases/fidelity/harness.h");

/// Runs each case alone, and again with an overrun after it. Natively only the second is a fault.
fn check_cases(source: &str, build: fn(&Path) -> Native) {
    let dir = common::folder(&format!("{HARNESS}#line 1\n{source}"), &[]);
    common::configure(dir.path(), "budget = { steps = 20_000_000, steps_per_byte = 0 }");
    let (program, native) = (common::load(dir.path()), build(dir.path()));
    let mut wrong = Vec::new();
    // Each kind of case has its bugs and whether it is unchecked: alone, and with the overrun.
    for (kind, expected) in [
        ("FOLLOWS(", [(0, false), (1, false)]),
        ("UNSURE(", [(0, true), (1, true)]),
        ("STOPS(", [(0, true), (0, true)]),
    ] {
        for line in lines_with(source, kind) {
            let requests = [vec![line, 0], vec![line, 1]];
            if cfg!(target_arch = "x86_64") {
                assert_eq!(native.faults(&requests), [false, true], "line {line}, natively");
            }
            let outcomes = requests.each_ref().map(|request| program.run(request).unwrap());
            let screened = program.screen(&requests[0]).unwrap();
            let found = outcomes.each_ref().map(|it| (it.bugs.len(), it.over_budget));
            if found != expected || (screened.bugs.len(), screened.over_budget) != expected[0] {
                let faults = program.explain(&requests[0]).unwrap();
                let first = faults.first().map(ToString::to_string);
                wrong.push(format!("line {line}: {found:?} {first:?}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_bit_field_is_checked_only_as_far_as_it_is_stored() {
    check_cases(include_str!("cases/fidelity/bit_fields.c"), Native::with_sanitizer);
}

#[test]
fn a_library_call_has_the_effects_of_glibcs_or_ends_the_replay() {
    check_cases(include_str!("cases/fidelity/library.c"), Native::with_sanitizer);
}

#[test]
fn pointers_arguments_and_jumps_work_as_on_x86_64_or_end_the_replay() {
    check_cases(include_str!("cases/fidelity/machine.c"), Native::with_sanitizer);
}

#[test]
fn recursion_that_fits_a_native_stack_is_never_a_fault() {
    check_cases(include_str!("cases/fidelity/stack.c"), Native::with_tail_calls);
}
