//! What the guard answers when a replay cannot be finished.
#![cfg(feature = "lab")]

mod common;

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use common::{cordon, json};
use cordon_stock::fresh;

fn post(api: &str, call: &str, body: &[u8]) -> io::Result<String> {
    let (mut api, mut reply) = (UnixStream::connect(api)?, String::new());
    write!(api, "POST /v1/services/fresh/{call} HTTP/1.1\r\nHost: x\r\n")?;
    write!(api, "Connection: close\r\nContent-Length: {}\r\n\r\n", body.len())?;
    api.write_all(body)?;
    api.read_to_string(&mut reply).map(|_| reply)
}

/// Whether each request is blocked, once `caught` has a signature.
fn blocked(api: &str, caught: &[u8], requests: &[Vec<u8>]) -> io::Result<Vec<bool>> {
    let blocks = |request: &[u8]| Ok(post(api, "check", request)?.contains(r#":"block""#));
    post(api, "detections", caught)?;
    let patience = std::time::Instant::now() + std::time::Duration::from_secs(120);
    while !blocks(caught)? && std::time::Instant::now() < patience {}
    requests.iter().map(|request| blocks(request)).collect()
}

#[test]
fn a_real_fault_that_leads_to_exhaustion_is_blocked_and_mere_cost_is_not() {
    let dir = tempfile::tempdir().unwrap();
    let service = concat!(env!("CARGO_MANIFEST_DIR"), "/../../services/fresh");
    let mut up = cordon(dir.path(), "lab up --dir fleet --hosts 8 --committee 4 --service");
    let up = up.arg(service).output().unwrap();
    assert!(up.status.success(), "{up:?}");
    let fleet = json(&dir.path().join("fleet/fleet.json"));
    let (caught, decoy, costly) = (fresh::variant(1, 0), fresh::variant(2, 0), fresh::costly(0));
    let requests = [[&decoy[..], &costly, &caught].concat(), decoy, costly];
    let verdicts = blocked(fleet["hosts"][0]["api"].as_str().unwrap(), &caught, &requests);
    cordon(dir.path(), "lab down --dir fleet").output().unwrap();
    assert_eq!(verdicts.unwrap(), [true, false, false]);
}
