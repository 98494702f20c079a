//! The guard blocks the variants of a real server's bug that jump into another object.
#![cfg(feature = "lab")]

mod common;

use std::fs;
use std::path::Path;
use std::process::Command;

use common::{LabFleet, cordon};
use serde_json::Value;

/// A datagram's byte is an index into one block, or with `f` the distance to another.
const SERVER: &str = "
#include <netinet/in.h>
#include <stdlib.h>
int main(void) {
    struct sockaddr_in address = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_DGRAM, 0);
    bind(listener, (void *)&address, sizeof address);
    char *block = malloc(50), *other = malloc(50);
    for (char byte; recv(listener, &byte, 1, 0) >= 0;) block[byte == 'f' ? other - block : byte] = 1;
}";

fn post(api: &Path, call: &str, body: &str) -> Value {
    let mut curl = Command::new("curl");
    curl.args(["-sS", "--data-binary", body, "--unix-socket"]).arg(api);
    let output = curl.arg(format!("http://host/v1/services/far/{call}")).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn a_far_access_is_blocked_once_a_signature_names_its_site() {
    let dir = tempfile::tempdir().unwrap();
    let service = dir.path().join("far");
    fs::create_dir(&service).unwrap();
    fs::write(service.join("service.toml"), "name = 'far'\ncommand = ['./server']").unwrap();
    fs::write(service.join("server.c"), SERVER).unwrap();
    assert!(cordon(&service, "cc -O0 server.c -o server").status().unwrap().success());
    let fleet = LabFleet::up(dir, "--hosts 8 --service far");
    let api = fleet.api(0);

    assert_eq!(post(&api, "detections", "2")["status"], "reported");
    assert!(fleet.run("status --wait 1 --config fleet/operator.toml").status.success());
    assert_eq!(post(&api, "check", "f")["verdict"], "block");
    assert_eq!(post(&api, "check", "1")["verdict"], "allow");
}
