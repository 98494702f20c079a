//! A detector is never told that an input is reported if no message could carry it.
#![cfg(feature = "lab")]

mod common;

use std::fs;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use common::{cordon, json};

const SERVICE: &str = "name = 'roomy'\nsources = ['harness.c']\nmax_request_bytes = 8388608";
const HARNESS: &str = "static volatile char table[8];
int LLVMFuzzerTestOneInput(const unsigned char *data, unsigned long size) {
    return size ? table[data[0]] : 0;
}";

fn detect(api: &str, input: &[u8]) -> io::Result<String> {
    let (mut api, mut reply) = (UnixStream::connect(api)?, String::new());
    write!(api, "POST /v1/services/roomy/detections HTTP/1.1\r\nHost: x\r\n")?;
    write!(api, "Connection: close\r\nContent-Length: {}\r\n\r\n", input.len())?;
    api.write_all(input)?;
    api.read_to_string(&mut reply).map(|_| reply)
}

#[test]
fn an_exploit_padded_beyond_one_message_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir_all(dir.path().join("roomy/benign")).unwrap();
    for (name, text) in [("service.toml", SERVICE), ("harness.c", HARNESS), ("benign/a", "\0")] {
        fs::write(dir.path().join("roomy").join(name), text).unwrap();
    }
    let up = "lab up --dir fleet --hosts 8 --committee 4 --service roomy";
    let up = cordon(dir.path(), up).output().unwrap();
    assert!(up.status.success(), "{up:?}");
    let fleet = json(&dir.path().join("fleet/fleet.json"));
    let reply = detect(fleet["hosts"][0]["api"].as_str().unwrap(), &vec![8; 5 << 20]);
    cordon(dir.path(), "lab down --dir fleet").output().unwrap();
    let reply = reply.unwrap();
    assert!(reply.starts_with("HTTP/1.1 413") && reply.contains("4194304"), "{reply}");
}
