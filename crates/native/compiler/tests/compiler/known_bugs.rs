//! Faults that the checks miss. `journal/bug-native-checks-gaps.md` describes them.

use std::process::Command;

use crate::rig::{Armed, Program};

/// Whether `case` is reported. `control` differs from it only in the way that the bug is about.
fn is_reported(control: &str, case: &str) -> bool {
    let program = Program::build("-O2 unchecked.c allocators.c");
    assert!(program.run(control, Armed::Fully).is_some());
    let output = Command::new(program.0.path("program")).args([case, "everything"]).output();
    !output.unwrap().stdout.is_empty()
}

#[test]
#[should_panic(
    expected = "checks-6: a use of a variable after its function has returned is missed"
)]
fn a_use_after_return_is_a_fault() {
    assert!(
        is_reported("variable_out_of_scope", "variable_of_a_finished_call"),
        "checks-6: a use of a variable after its function has returned is missed"
    );
}
