//! With no attack, an armed server's reads get all that a dormant one's would.

use std::process::Command;

use cordon_compiler::Language;

use crate::rig::build;

#[test]
fn a_loop_that_waits_for_edges_is_left_no_input_that_it_cannot_hear_of() {
    let program = build("drains", Language::C, &["drains.c", "-O1"]);
    let shapes =
        ["inherited", "copied", "signalled", "ticking", "messages", "descriptors", "urgent"];
    let is_short =
        |shape: &&str| Command::new(&program).arg(shape).output().unwrap().stdout != b"3";
    assert_eq!(Vec::from_iter(shapes.into_iter().filter(is_short)), [""; 0]);
}
