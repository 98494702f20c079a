//! Runs the programs whose scenes play both a server and its clients. `scene.h` describes them.

use std::process::Command;

use cordon_compiler::Language;

use crate::rig::{build, compile};

const MODULE: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/containment-module.so");

fn play_all(language: Language, source: &str) {
    let program = build(source, language, &[source, "-O1", "-w", "-x", "c"]);
    let scenes = String::from_utf8(Command::new(&program).output().unwrap().stdout).unwrap();
    let failure = |scene| {
        let folder = tempfile::tempdir().unwrap();
        let mut command = Command::new(&program);
        let played =
            command.arg(scene).env("MODULE", MODULE).current_dir(&folder).output().unwrap();
        let complaint = String::from_utf8_lossy(&played.stderr);
        (!played.status.success())
            .then(|| format!("\n{scene}: {}: {}", played.status, complaint.trim()))
    };
    let failures = String::from_iter(scenes.lines().filter_map(failure));
    assert!(!scenes.is_empty() && failures.is_empty(), "{failures}");
}

#[test]
fn a_rewind_crosses_nothing_that_others_have_seen() {
    play_all(Language::C, "commits.c");
}

#[test]
fn a_call_of_the_c_library_is_undone_or_commits() {
    compile(Language::C, &["module.c", "-O1", "-shared", "-fPIC", "-o", MODULE]);
    play_all(Language::C, "calls.c");
}

#[test]
fn a_call_of_the_cpp_library_is_undone_or_commits() {
    play_all(Language::Cxx, "objects.cpp");
}

#[test]
fn a_remedy_ends_with_its_request() {
    play_all(Language::C, "remedies.c");
}

#[test]
fn only_the_attacker_is_dropped_or_named() {
    play_all(Language::C, "owners.c");
}
