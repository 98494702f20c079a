//! Runs a corpus of correct programs as plain builds, dormant, as detectors, and armed or made alert at some point while they run.

use std::process::Command;

use cordon_native::{BugName, Class, Fault, Sides};
use rayon::prelude::*;

use crate::rig::{Folder, INCLUDE, Program, absent_key};

const PROGRAMS: [&str; 7] = [
    "idioms.c allocators.c",
    "idioms.cpp",
    "ordinary.cpp namesakes.cpp",
    "forks.c -Wl,--wrap=pthread_atfork",
    "own_malloc.c -fno-builtin",
    "habits.c",
    "habits.cpp",
];
/// The second is Debian's, and the third has most of what Ubuntu and Fedora add.
const FLAGS: [&str; 4] = [
    "-O0 -g",
    "-g -O2 -fstack-protector-strong -D_FORTIFY_SOURCE=2 -Wl,-z,relro,-z,now",
    "-O3 -fPIC -D_FORTIFY_SOURCE=3 -D_GLIBCXX_ASSERTIONS -fstack-clash-protection -fcf-protection -fexceptions",
    "-Os -fno-pie -no-pie -ffunction-sections -fdata-sections -Wl,--gc-sections",
];
/// The first three need a block's exact size, and the fourth the runtime's handlers for forks. A server may report the
/// last two, which go ahead, but the probe ends at any report.
const LEFT_OUT: [&str; 6] = [
    "one_past_every_size",
    "allocator_contract",
    "threads_forks_and_arming",
    "a_signal_comes_during_a_fork",
    "recovering_from_a_null_pointer",
    "recovering_from_a_division",
];
const MOMENTS: [u32; 6] = [0, 1, 2, 3, 7, 40];

fn record_of(name: BugName) -> Vec<u8> {
    Fault { name, write: false, extent: 0, far: false, sides: Sides::Unknown }.encode().into()
}

/// Names every object in the program. A site is not named for overruns, since a correct jump is then blocked (checks-21).
fn signatures(program: &Program, class: Class) -> Vec<u8> {
    let record = |(object, _)| {
        let site = if class == Class::Bounds { absent_key() } else { object };
        record_of(BugName { class, site, object })
    };
    program.sites().iter().flat_map(record).collect()
}

fn differences(files: &str, flags: &str) -> String {
    let folder = Folder::new();
    let clang = if files.contains(".cpp") { "clang++-19" } else { "clang-19" };
    folder.run(&format!("clang-19 -fPIE -DUNPROTECTED -c probe.c {INCLUDE} -o plain.o"));
    folder.run(&format!("{clang} -w {flags} {files} plain.o -o plain"));
    let program = folder.build(&format!("{flags} {files}"));
    for class in [Class::Bounds, Class::Freed, Class::Stale] {
        std::fs::write(program.0.path(&format!("{class:?}")), signatures(&program, class)).unwrap();
    }
    // This name arms the program, and leaves nearly all of it quiet.
    let (site, object) = (program.sites().iter().next().unwrap().0, absent_key());
    let name = BugName { class: Class::Bounds, site, object };
    std::fs::write(program.0.path("One"), record_of(name)).unwrap();
    let mut found = String::new();
    for case in program.cases().into_iter().filter(|it| !LEFT_OUT.contains(&&**it)) {
        let run = |name, moments: &[(&str, u32)], arming: Option<&str>| {
            let mut command = Command::new(program.0.path(name));
            // The environment takes stack, and `deep_recursion` has little to spare.
            command.env_clear().envs(moments.iter().map(|(name, at)| (name, at.to_string())));
            command.current_dir(program.0.path("")).arg(&case).args(arming).output().unwrap()
        };
        let plain = run("plain", &[], None);
        let mut compare = |mode: String, output: std::process::Output| {
            if output != plain || !output.status.success() {
                found += &format!("{files} {flags}: {case}, {mode}: {output:?} for {plain:?}\n");
            }
        };
        compare("dormant".into(), run("program", &[], None));
        for arming in ["everything", "@Bounds", "@Freed", "@Stale"] {
            for after in MOMENTS {
                compare(
                    format!("{arming} after {after}"),
                    run("program", &[("PROBE_AFTER", after)], Some(arming)),
                );
            }
        }
        for calls in MOMENTS {
            let moments = [("PROBE_AFTER", 0), ("PROBE_QUIET", calls)];
            compare(format!("quiet for {calls}"), run("program", &moments, Some("@One")));
        }
    }
    found
}

#[test]
fn correct_programs_do_as_their_plain_builds_whenever_they_are_armed() {
    let builds = Vec::from_iter(PROGRAMS.iter().flat_map(|files| FLAGS.map(|it| (files, it))));
    let found: String = builds.par_iter().map(|(files, flags)| differences(files, flags)).collect();
    assert!(found.is_empty(), "{found}");
}
