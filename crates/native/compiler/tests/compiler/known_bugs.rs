//! Faults that the checks miss. `journal/bug-native-checks-gaps.md` describes them.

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
