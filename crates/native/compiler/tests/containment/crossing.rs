//! A call stays on the pass's list of modelled calls only with a test that rewinds across it.

use std::collections::BTreeSet;
use std::process::Command;

use cordon_compiler::Language;
use rayon::prelude::*;

use crate::rig::build;

const TABLE: &str = include_str!("../../../pass/undo_effects.cpp");
const FLAGS: [&str; 3] =
    ["-O0 -fno-builtin", "-O2", "-O2 -D_FORTIFY_SOURCE=2 -D_FILE_OFFSET_BITS=64"];
/// The calls of these rows commit, take a checkpoint, or end the process.
const UNCROSSED_ROWS: [&str; 6] = [
    "Effect::ReadsInput",
    "Effect::GivesUp",
    "\"next_job\"",
    "\"sleep\"",
    "\"control\"",
    "\"accept\"",
];
/// These commit too, but for the last, which only a module calls. It has a scene in calls.c.
const UNCROSSED_CALLS: &str =
    "writev send sendto sendmsg sendmmsg sendfile SSL_write SSL_write_ex shutdown __tls_get_addr";

fn crossed_calls() -> BTreeSet<&'static str> {
    let rows = TABLE.split_once("Rows[] = {").unwrap().1.split_once("\n};").unwrap().0;
    let rows = rows.split("{{").skip(1).map(|row| row.split_once("},").unwrap());
    rows.filter(|(effects, _)| !UNCROSSED_ROWS.iter().any(|it| effects.contains(it)))
        .flat_map(|(_, names)| names.split('"').skip(1).step_by(2).flat_map(str::split_whitespace))
        .map(|name| name.split(':').next().unwrap())
        .filter(|name| !UNCROSSED_CALLS.split(' ').any(|it| it == *name))
        .collect()
}

#[test]
fn every_modelled_call_is_among_the_works() {
    let compiled = String::from_iter(FLAGS.map(|flags| {
        let mut clang = Command::new("clang++-19");
        clang.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/containment"));
        clang.args(flags.split(' ')).args(["-w", "-S", "-emit-llvm", "-o-", "crossings.cpp"]);
        String::from_utf8(clang.output().unwrap().stdout).unwrap()
    }));
    let declared = compiled.lines().filter(|line| line.starts_with("declare "));
    let called =
        declared.map(|line| line.split(['@', '(']).find(|it| line.contains(&format!("@{it}("))));
    let called = BTreeSet::from_iter(called.flatten().map(|it| it.trim_start_matches("__isoc99_")));
    let crossed = crossed_calls();
    let untested = Vec::from_iter(crossed.difference(&called));
    assert!(crossed.len() > 300 && untested.is_empty(), "no work calls {untested:?}");
}

#[test]
fn a_rewind_across_a_modelled_call_leaves_no_trace() {
    let failures = FLAGS.into_par_iter().enumerate().flat_map(|(number, flags)| {
        let sources = "-w crossings.cpp -lssl -lcrypto -l:libpcre2-8.so.0 -x c crossing.c";
        let arguments = Vec::from_iter(flags.split(' ').chain(sources.split(' ')));
        let program = build(&format!("crossing-{number}"), Language::Cxx, &arguments);
        let works = String::from_utf8(Command::new(&program).output().unwrap().stdout).unwrap();
        assert!(!works.is_empty());
        let failure = |(number, work): (usize, &str), company: &[&str]| {
            let folder = tempfile::tempdir().unwrap();
            let mut command = Command::new(&program);
            let ran = command
                .arg(number.to_string())
                .args(company)
                .current_dir(&folder)
                .output()
                .unwrap();
            let complaint = String::from_utf8_lossy(&ran.stderr);
            (!ran.status.success())
                .then(|| format!("\n{flags} {company:?}, {number}: {work}: {}", complaint.trim()))
        };
        let runs =
            works.lines().enumerate().map(|it| [failure(it, &[]), failure(it, &["threads"])]);
        Vec::from_iter(runs.flatten().flatten())
    });
    let failures: String = failures.collect();
    assert!(failures.is_empty(), "{failures}");
}
