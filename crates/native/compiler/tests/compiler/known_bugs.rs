//! Faults that the checks miss. `journal/bug-native-checks-gaps.md` describes them.

use std::process::Command;

use cordon_native::BugName;

use crate::rig::{Armed, Program, absent_key};

/// Whether `case` is reported. `control` differs from it only in the way that the bug is about.
fn is_reported(control: &str, case: &str) -> bool {
    let program = Program::build("-O2 unchecked.c allocators.c");
    assert!(program.run(control, Armed::Fully).is_some());
    let output = Command::new(program.0.path("program")).args([case, "everything"]).output();
    !output.unwrap().stdout.is_empty()
}

#[test]
#[should_panic(expected = "checks-1: an access to an unmapped address has no name")]
fn an_unmapped_address_is_a_fault() {
    assert!(
        is_reported("null_pointer", "unmapped_address"),
        "checks-1: an access to an unmapped address has no name"
    );
}

#[test]
#[should_panic(expected = "checks-2: a use after a variable's scope is missed")]
fn a_use_after_scope_is_a_fault() {
    assert!(
        is_reported("variable_overrun", "variable_out_of_scope"),
        "checks-2: a use after a variable's scope is missed"
    );
}

#[test]
#[should_panic(expected = "checks-3: a pool block that is older than the signature has no bounds")]
fn an_older_pool_block_has_bounds() {
    assert!(
        is_reported("newer_pool_block", "older_pool_block"),
        "checks-3: a pool block that is older than the signature has no bounds"
    );
}

#[test]
#[should_panic(expected = "checks-4: some calls of the C library are not checked")]
fn readv_is_checked() {
    assert!(
        is_reported("overrun_in_read", "overrun_in_readv"),
        "checks-4: some calls of the C library are not checked"
    );
}

#[test]
#[should_panic(expected = "checks-5: a named site does not know a small variable's bounds")]
fn a_named_site_knows_small_variables() {
    let program = Program::build("-O2 variants.c allocators.c");
    let by_site = Armed::For(BugName { object: absent_key(), ..program.name_of("small_variable") });
    assert!(program.run("overrun_of_a_variable", by_site).is_some());
    let fault = program.run("small_variable", by_site);
    assert!(fault.is_some(), "checks-5: a named site does not know a small variable's bounds");
}
