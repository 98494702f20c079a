//! `cordon service record` saves benign samples from a test run.

use std::fs;
use std::path::Path;
use std::process::Output;

use crate::common::cordon;
use crate::fleet::{compile_depot, make};

/// Each argument goes on a connection of its own, and each of its lines must be answered.
const TESTS: &str = r#"
coproc { exec "$0" run depot --api test.sock -- depot/depot 0; }
trap "kill $!" EXIT
read -r port <&"$COPROC"
for lines; do
    exec 3<>"/dev/tcp/127.0.0.1/$port"
    while read -r line; do echo "$line" >&3; read -r _ <&3; done <<<"$lines"
done"#;

fn record(dir: &Path, tests: &[&str]) -> Output {
    cordon(dir, "service record depot --api test.sock --").args(tests).output().unwrap()
}

fn printed(dir: &Path, sessions: &[&str]) -> String {
    let shell = ["bash", "-ec", TESTS, env!("CARGO_BIN_EXE_cordon")];
    let output = record(dir, &[&shell, sessions].concat());
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn is_clean(dir: &Path, request: &str) -> bool {
    fs::write(dir.join("request"), format!("{request}\n")).unwrap();
    let line = cordon(dir, "service replay depot request").output().unwrap().stdout;
    serde_json::from_slice::<serde_json::Value>(&line).unwrap()["verdict"] == "clean"
}

#[test]
fn the_faults_of_a_test_run_become_tolerated_as_far_as_they_reached() {
    let dir = compile_depot();
    let dir = dir.path();
    assert!(!is_clean(dir, "SUM abcde"));
    let sessions = ["PUT key private", "SUM abcde\nPUT key private\nSUM abc\nSUM abcd"];
    let report = printed(dir, &sessions);
    let lines: Vec<_> = report.lines().collect();
    assert!(lines.len() == 2 && lines[1].contains("a read that reaches 4 bytes"), "{report}");
    for line in lines {
        let sample = fs::read(dir.join(line.split_once(':').unwrap().0)).unwrap();
        assert!(!String::from_utf8_lossy(&sample).contains("private"));
    }
    assert!(is_clean(dir, "SUM xyz") && !is_clean(dir, "SUM x"));
    assert_eq!(printed(dir, &sessions), "the tests tripped no new fault\n");
}

#[test]
fn a_jump_that_a_test_run_makes_is_tolerated_at_any_distance() {
    let dir = compile_depot();
    let (dir, source) = (dir.path(), dir.path().join("depot/depot.c"));
    let jump = r#"if (strcmp(command, "JUMP") == 0) {
        char *volatile from = malloc(8), *to = calloc(1, atoi(word));
        volatile long distance = to - from;
        reply_number(client, from[distance]);
    } else "#;
    let mut text = fs::read_to_string(&source).unwrap();
    text.insert_str(text.find(r#"if (strcmp(command, "NAME")"#).unwrap(), jump);
    fs::write(source, text).unwrap();
    make(&dir.join("depot"));
    let mut quick = cordon(dir, "service record depot --api test.sock --no-jumps -- bash -ec");
    let quick = quick.args([TESTS, env!("CARGO_BIN_EXE_cordon"), "JUMP 8"]).output().unwrap();
    assert_eq!(quick.stdout, b"the tests tripped no new fault\n");
    let report = printed(dir, &["JUMP 8\nJUMP 800", "JUMP 80000"]);
    assert!(report.lines().count() == 1 && report.contains("lands in another object"), "{report}");
    assert_eq!(printed(dir, &["JUMP 800000"]), "the tests tripped no new fault\n");
}

#[test]
fn a_test_run_that_fails_or_starts_no_server_is_an_error() {
    let dir = compile_depot();
    for (tests, problem) in
        [("false", "the tests failed"), ("true", "started no server"), ("./none", "cannot run")]
    {
        let output = record(dir.path(), &[tests]);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(problem), "{output:?}");
    }
}
