//! Compares what a server's calls do in a replay with what they do on this machine's kernel.

use std::fs;
use std::path::Path;
use std::process::Command;

use bytes::Bytes;
use cordon_native::{Transcript, Verdict};

use crate::common::*;

const SOURCE: &str = include_str!("../servers/kernel.c");

fn with_files(service: Service) -> Service {
    service.with("journal", "").with("spool/job", "")
}

fn holds_on_this_kernel(program: &Path, line: u8) -> bool {
    let folder = with_files(Service(tempfile::tempdir().unwrap()));
    let mut command = Command::new(program);
    command.arg(line.to_string()).current_dir(folder.path()).status().unwrap().success()
}

#[test]
fn each_call_has_the_kernels_result_or_leaves_the_request_unchecked() {
    let service = with_files(Service::new("", "")).with("server.c", SOURCE);
    let program = service.path().join("server");
    fs::remove_file(&program).unwrap();
    compile(service.path(), &["-O1", "-w", "server.c", "-o", "server"]);
    let (server, mut wrong, mut cases) = (service.run(), Vec::new(), 0);
    for (line, text) in (1..=u8::MAX).zip(SOURCE.lines().map(str::trim_start)) {
        let may_differ = text.starts_with("MAY_DIFFER(");
        if !may_differ && !text.starts_with("MATCHES(") {
            continue;
        }
        assert!(holds_on_this_kernel(&program, line), "line {line} is wrong about Linux");
        let [alone, with_overrun] = [0, 1].map(|overruns| {
            let request = Transcript::of_connection(Bytes::from(vec![line, overruns]));
            server.sandbox.replay(&request, CPU)
        });
        let is_unchecked = |it: &Verdict| may_differ && matches!(it, Verdict::Abstained(_));
        let is_right = (alone == Verdict::Clean || is_unchecked(&alone))
            && (server.functions(&with_overrun) == ["overflow"] || is_unchecked(&with_overrun));
        wrong.extend((!is_right).then(|| format!("line {line}: {alone:?}, {with_overrun:?}")));
        cases += 1;
    }
    assert!(cases > 30 && wrong.is_empty(), "{wrong:#?}");
}
