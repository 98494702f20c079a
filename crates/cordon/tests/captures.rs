//! The API's edges: bodies that it cannot keep, and the first moment of a restart.
#![cfg(feature = "lab")]

mod common;

use std::fs;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Stdio};

use common::{cordon, json};
use serde_json::Value;

const SERVICE: &str = "name = 'roomy'\nsources = ['harness.c']\nmax_request_bytes = 8388608";
const HARNESS: &str = "static volatile char table[8];
int LLVMFuzzerTestOneInput(const unsigned char *data, unsigned long size) {
    return size ? table[data[0]] : 0;
}";

const TRIPS_THE_BUG: u8 = 8;

/// Sends a request's head, and leaves its body to [`finish`].
fn begin(api: &str, call: &str, bytes: usize) -> io::Result<UnixStream> {
    let mut api = UnixStream::connect(api)?;
    write!(api, "POST /v1/services/roomy/{call} HTTP/1.1\r\nHost: x\r\n")?;
    write!(api, "Connection: close\r\nContent-Length: {bytes}\r\n\r\n").map(|()| api)
}

fn finish(mut api: UnixStream, body: &[u8]) -> io::Result<String> {
    let mut reply = String::new();
    api.write_all(body)?;
    api.read_to_string(&mut reply).map(|_| reply)
}

fn post(api: &str, call: &str, body: &[u8]) -> io::Result<String> {
    finish(begin(api, call, body.len())?, body)
}

fn operate(dir: &Path, command: &str) -> io::Result<()> {
    cordon(dir, &format!("{command} --config fleet/operator.toml")).output().map(drop)
}

/// Runs `test` with the fleet's folder and one host's socket. `roomy` is in the folder.
fn on_fleet<T>(options: &str, test: impl FnOnce(&Path, &str) -> io::Result<T>) -> T {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir_all(dir.path().join("roomy/benign")).unwrap();
    for (name, text) in [("service.toml", SERVICE), ("harness.c", HARNESS), ("benign/a", "\0")] {
        fs::write(dir.path().join("roomy").join(name), text).unwrap();
    }
    let up = format!("lab up --dir fleet --hosts 8 --committee 4 {options}");
    let up = cordon(dir.path(), &up).output().unwrap();
    assert!(up.status.success(), "{up:?}");
    let fleet = json(&dir.path().join("fleet/fleet.json"));
    let outcome = test(dir.path(), fleet["hosts"][0]["api"].as_str().unwrap());
    cordon(dir.path(), "lab down --dir fleet").output().unwrap();
    outcome.unwrap()
}

#[test]
fn an_exploit_padded_beyond_one_message_is_refused() {
    let padded = vec![TRIPS_THE_BUG; 5 << 20];
    let reply = on_fleet("--service roomy", |_, api| post(api, "detections", &padded));
    assert!(reply.starts_with("HTTP/1.1 413") && reply.contains("4194304"), "{reply}");
}

#[test]
fn an_exploit_that_began_to_arrive_before_its_service_did_is_not_allowed() {
    let [slow, prompt] = on_fleet("", |dir, api| {
        let slow = begin(api, "check", 1)?;
        operate(dir, "enrol roomy")?;
        operate(dir, "status --wait 1")?;
        post(api, "detections", &[TRIPS_THE_BUG])?;
        operate(dir, "status --wait 2")?;
        Ok([finish(slow, &[TRIPS_THE_BUG])?, post(api, "check", &[TRIPS_THE_BUG])?])
    });
    assert!(prompt.contains("\"block\""), "{prompt}");
    assert!(slow.contains("catching_up") || slow.contains("\"block\""), "{slow}");
}

#[test]
fn a_restarted_host_blocks_what_it_knew_from_its_first_answer() {
    let first = on_fleet("--service roomy", |dir, api| {
        post(api, "detections", &[TRIPS_THE_BUG])?;
        operate(dir, "status --wait 1")?;
        let host = &json(&dir.join("fleet/fleet.json"))["hosts"][0];
        // It saves its log before it lets go of its socket.
        Command::new("sh").args(["-c", &format!("kill {}", host["pid"])]).status()?;
        while Path::new(api).exists() {
            std::thread::yield_now();
        }
        let mut argv = host["command"].as_array().into_iter().flatten().flat_map(Value::as_str);
        let mut again = Command::new(argv.next().unwrap_or_default())
            .args(argv)
            .stderr(Stdio::null())
            .spawn()?;
        let first = loop {
            match post(api, "check", &[TRIPS_THE_BUG]) {
                Err(_) if again.try_wait()?.is_none() => std::thread::yield_now(),
                first => break first,
            }
        };
        again.kill().and_then(|()| again.wait()).and(first)
    });
    assert!(first.contains("\"block\""), "{first}");
}
