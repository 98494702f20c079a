//! The guard reports an undecided fault by itself, and holds the request for the outcome.
//!
//! A test machine may be too slow for any one hold to end in time, so a held request may always be
//! answered as unchecked. It must never be answered as clean.
#![cfg(feature = "lab")]

mod common;

use std::fs;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use common::{LabFleet, signal};
use serde_json::{Value, json};

const SERVICE: &str = "name = 'store'\nsources = ['harness.c']\nmax_request_bytes = 64";
/// Each of 64 loops overruns a buffer of its own, so the variants have 64 names. Every request
/// also reads as far past another buffer as it asks to, and `benign/` has no example of that.
const HARNESS: &str = "
#define FOUR(m, n) m(n) m(n + 1) m(n + 2) m(n + 3)
#define SIXTEEN(m, n) FOUR(m, n) FOUR(m, n + 4) FOUR(m, n + 8) FOUR(m, n + 12)
#define BUFFER(n) case n: { volatile char buffer[8]; FILL(buffer, data[1]); break; }
static volatile char key[8];
#define FILL(to, count) for (int at = 0; at < count; at++) to[at] = 1
int LLVMFuzzerTestOneInput(const unsigned char *data, unsigned long size) {
    if (size < 3) { while (size == 2) key[0]++; return 0; }
    switch (data[0]) { SIXTEEN(BUFFER, 0) SIXTEEN(BUFFER, 16) SIXTEEN(BUFFER, 32) SIXTEEN(BUFFER, 48) }
    return key[7 + data[2]] & 0;
}";
/// With this budget, the replay of `ENDLESS` outlasts any test.
const NO_BUDGET: &str = "budget = { steps = 1_000_000_000_000_000, steps_per_byte = 0 }";
const ENDLESS: &[u8] = b"..";
const HELD_MAX: u64 = 256;

fn overflow(buffer: u8) -> [u8; 3] {
    [buffer, 9, 0]
}

fn over_read(bytes: u8) -> [u8; 3] {
    [0, 8, bytes]
}

fn unchecked(reason: &str) -> Value {
    json!({"verdict": "unchecked", "unchecked": true, "reason": reason})
}

/// A fleet of eight in which buffer 0's overflow has been detected and confirmed.
struct Fleet {
    lab_fleet: LabFleet,
    members: Vec<usize>,
    /// A host without a seat, which gets the requests.
    host: usize,
}

impl Fleet {
    fn new() -> Self {
        Self::with("")
    }

    /// `settings` are further lines of `service.toml`.
    fn with(settings: &str) -> Self {
        let service = format!("{SERVICE}\n{settings}");
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir_all(dir.path().join("store/benign")).unwrap();
        for (name, text) in [("service.toml", &*service), ("harness.c", HARNESS), ("benign/a", "")]
        {
            fs::write(dir.path().join("store").join(name), text).unwrap();
        }
        let lab_fleet = LabFleet::up(dir, "--hosts 8 --service store");
        let mut fleet = Self { lab_fleet, members: Vec::new(), host: 0 };
        fleet.members = serde_json::from_value(fleet.status()["committee"].take()).unwrap();
        fleet.host = (0..8).find(|host| !fleet.members.contains(host)).unwrap();
        assert_eq!(fleet.check(&overflow(0)), json!({"verdict": "allow"}));
        fleet.post("detections", &overflow(0));
        fleet.operate("status --wait 1");
        fleet
    }

    fn operate(&self, command: &str) {
        let output = self.lab_fleet.run(&format!("{command} --config fleet/operator.toml"));
        assert!(output.status.success(), "{output:?}");
    }

    fn config(&self) -> String {
        let command = self.lab_fleet.command(self.host);
        let mut arguments = command.get_args().skip_while(|argument| *argument != "--config");
        arguments.nth(1).unwrap().to_str().unwrap().to_owned()
    }

    /// Stops the host that gets the requests, and starts it again.
    fn restart(&self) -> Child {
        let api = self.lab_fleet.api(self.host);
        signal("TERM", &self.lab_fleet.host(self.host)["pid"]);
        eventually(|| !api.exists());
        let again = self.lab_fleet.command(self.host).stderr(Stdio::null()).spawn().unwrap();
        eventually(|| UnixStream::connect(&api).is_ok());
        again
    }

    /// Restarts that host with one line of its configuration replaced, and waits until it is ready.
    fn restart_with(&self, key: &str, value: &str) -> Child {
        let old = fs::read_to_string(self.config()).unwrap();
        let kept: Vec<_> = old.lines().filter(|line| !line.starts_with(key)).collect();
        fs::write(self.config(), format!("{key} = {value}\n{}", kept.join("\n"))).unwrap();
        let again = self.restart();
        eventually(|| self.status()["ready"] == true);
        again
    }

    fn send(&self, call: &str, body: &[u8]) -> UnixStream {
        let mut api = UnixStream::connect(self.lab_fleet.api(self.host)).unwrap();
        let head = format!("Host: x\r\nConnection: close\r\nContent-Length: {}", body.len());
        let head = format!("{call} HTTP/1.1\r\n{head}\r\n\r\n");
        api.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        api.write_all(&[head.as_bytes(), body].concat()).unwrap();
        api
    }

    fn status(&self) -> Value {
        receive(self.send("GET /v1/status", &[])).parse().unwrap()
    }

    fn post(&self, call: &str, body: &[u8]) -> Value {
        receive(self.send(&format!("POST /v1/services/store/{call}"), body)).parse().unwrap()
    }

    fn check(&self, request: &[u8]) -> Value {
        self.post("check", request)
    }

    fn check_without_reporting(&self, request: &[u8]) -> Value {
        self.post("check?report=false", request)
    }

    /// Sends a request that must be held, and waits for its signature. Returns whether the
    /// signature came in time to block that request.
    fn is_held_and_blocked(&self, request: &[u8]) -> bool {
        let reply = self.check(request);
        assert!(
            reply["held"] == true && (reply["verdict"] == "block" || reply["unchecked"] == true)
        );
        eventually(|| self.check_without_reporting(request)["entry"].is_number());
        reply["verdict"] == "block"
    }
}

fn receive(mut api: UnixStream) -> String {
    let mut reply = String::new();
    api.read_to_string(&mut reply).unwrap();
    reply.split_once("\r\n\r\n").unwrap().1.to_owned()
}

fn eventually(mut done: impl FnMut() -> bool) {
    let since = Instant::now();
    while !done() {
        assert!(since.elapsed() < Duration::from_secs(120));
    }
}

#[test]
fn a_variant_with_another_name_is_confirmed_and_a_short_over_read_is_left_alone() {
    let (fleet, allow) = (Fleet::with("short_read_bytes = 16"), json!({"verdict": "allow"}));
    let read = unchecked("faulting_read");
    assert_eq!(fleet.check_without_reporting(&overflow(1)), allow);
    assert_eq!([1, 16].map(|bytes| fleet.check(&over_read(bytes))), [read.clone(), read.clone()]);
    // An attacker cannot get the over-read confirmed by sending it along with a real bug.
    fleet.is_held_and_blocked(&[2, 9, 1]);
    assert!((3..64).any(|buffer| fleet.is_held_and_blocked(&overflow(buffer))));
    assert_eq!(
        [fleet.check_without_reporting(&overflow(1)), fleet.check(&over_read(1))],
        [allow, read.clone()]
    );
    // An upgrade does not certify the over-read either, when it replays that request on the new
    // build.
    fs::write(fleet.lab_fleet.dir().join("store/harness.c"), format!("\n{HARNESS}")).unwrap();
    fleet.operate("upgrade store");
    fleet.operate("status --wait");
    assert_eq!(fleet.check_without_reporting(&overflow(2))["verdict"], "block");
    assert_eq!(fleet.check(&over_read(1)), read);
    fleet.is_held_and_blocked(&over_read(17));
    fleet.operate("audit");
}

#[test]
fn by_default_a_faulting_read_is_unchecked_and_logged_until_a_detector_reports_it() {
    let fleet = Fleet::new();
    for bytes in [1, 16, 17, 200] {
        assert_eq!(fleet.check(&over_read(bytes)), unchecked("faulting_read"));
        assert_eq!(fleet.check_without_reporting(&over_read(bytes)), unchecked("faulting_read"));
    }
    let log = Path::new(&fleet.config()).with_file_name("agent.log");
    let names_the_read =
        |line: &str| line.contains("faulting_read") && line.contains("harness.c:10");
    eventually(|| fs::read_to_string(&log).unwrap().lines().any(names_the_read));
    assert_eq!(fleet.status()["height"], 1);
    fleet.post("detections", &over_read(200));
    eventually(|| fleet.check(&over_read(1))["verdict"] == "block");
}

#[test]
fn a_request_whose_signature_is_overridden_gets_no_other() {
    let fleet = Fleet::with("short_read_bytes = 0");
    fleet.lab_fleet.run(&format!("override --config {} --entry 1", fleet.config()));
    assert_eq!(fleet.check(&[0, 9, 1]), unchecked("undecided"));
    fleet.is_held_and_blocked(&over_read(1));
}

#[test]
fn a_host_with_an_override_allows_requests_before_it_has_caught_up() {
    let fleet = Fleet::new();
    fleet.members[..2].iter().for_each(|id| signal("KILL", &fleet.lab_fleet.host(*id)["pid"]));
    let mut again = fleet.restart();
    assert_eq!(fleet.check(&over_read(0))["status"], "catching_up");
    fleet.lab_fleet.run(&format!("override --config {} --everything", fleet.config()));
    let answers = [fleet.check(&over_read(0)), fleet.check(&overflow(0))];
    again.kill().and_then(|()| again.wait()).unwrap();
    assert_eq!(
        answers,
        [json!({"verdict": "allow"}), json!({"verdict": "allow", "would_block": 1})]
    );
}

#[test]
fn what_an_operator_lets_pass_is_neither_reported_nor_held() {
    let (fleet, allow) = (Fleet::new(), json!({"verdict": "allow"}));
    fleet.is_held_and_blocked(&overflow(1));
    fleet.operate("status --wait 2");
    fleet.operate("revoke 2");
    fleet.operate("observe store on");
    fleet.operate("status --wait 4");
    assert_eq!(fleet.check(&overflow(2)), allow);
    fleet.operate("observe store off");
    fleet.operate("status --wait 5");
    assert_eq!(fleet.check(&overflow(1)), allow);

    let config = fleet.config();
    fleet.lab_fleet.run(&format!("override --config {config} --service store"));
    assert_eq!(fleet.check(&overflow(2)), allow);
    fleet.lab_fleet.run(&format!("override --config {config} --clear --entry 1"));
    assert_eq!(fleet.check(&overflow(0)), json!({"verdict": "allow", "would_block": 1}));
    fleet.is_held_and_blocked(&overflow(3));

    let mut again = fleet.restart_with("hold", "false");
    assert_eq!(
        [fleet.check(&overflow(2)), fleet.check_without_reporting(&overflow(2))],
        [unchecked("undecided"), allow]
    );
    again.kill().and_then(|()| again.wait()).unwrap();
}

#[test]
fn with_no_quorum_a_bounded_number_wait_and_all_are_unchecked() {
    let fleet = Fleet::new();
    let signal_two = |name| {
        fleet.members[..2].iter().for_each(|id| signal(name, &fleet.lab_fleet.host(*id)["pid"]));
    };
    signal_two("STOP");
    let since = Instant::now();
    let send = |_| fleet.send("POST /v1/services/store/check", &overflow(1));
    let waiting: Vec<_> = (0..2 * HELD_MAX + 50).map(send).collect();
    eventually(|| fleet.check(&over_read(0)) == json!({"verdict": "allow"}));
    let mut held = 0;
    for reply in waiting.into_iter().map(receive) {
        // On a slow machine, a request that is not held may not even have been replayed.
        if ![unchecked("undecided"), unchecked("busy")].contains(&reply.parse().unwrap()) {
            assert_eq!(
                reply,
                r#"{"held":true,"reason":"undecided","unchecked":true,"verdict":"unchecked"}"#
            );
            held += 1;
        }
    }
    // Each of these requests was held for a whole second.
    let metrics = receive(fleet.send("GET /metrics", &[]));
    let timed_out = metrics
        .lines()
        .find_map(|it| it.strip_prefix(r#"cordon_holds_total{outcome="timed_out"} "#));
    assert_eq!(timed_out.unwrap().parse(), Ok(held));
    assert!((1..=HELD_MAX * since.elapsed().as_secs()).contains(&held));
    signal_two("CONT");
    eventually(|| fleet.check_without_reporting(&overflow(1))["verdict"] == "block");
}

#[test]
fn idle_clients_leave_the_agent_the_descriptors_for_its_own_files() {
    let fleet = Fleet::new();
    let limit_and_crowd = |host| {
        let pid = fleet.lab_fleet.host(host)["pid"].to_string();
        let limited = Command::new("prlimit").args(["--nofile=80", "--pid", &pid]).status();
        assert!(limited.unwrap().success());
        [(); 80].map(|()| UnixStream::connect(fleet.lab_fleet.api(host)).unwrap())
    };
    let idle: Vec<_> = (0..8).map(limit_and_crowd).collect();
    // A nominee accepts its seat only once it has saved a new key.
    fleet.operate("rotate");
    eventually(|| {
        let status = fleet.lab_fleet.run("status --json --config fleet/operator.toml").stdout;
        serde_json::from_slice::<Value>(&status).is_ok_and(|status| status["epoch"] == 1)
    });
    drop(idle);
    assert_eq!(fleet.check(&overflow(0))["verdict"], "block");
}

#[test]
fn a_costly_check_delays_no_detection_and_leaves_no_backlog() {
    let fleet = Fleet::with(NO_BUDGET);
    let mut again = fleet.restart_with("api_threads", "1");
    let _endless = fleet.send("POST /v1/services/store/check", ENDLESS);
    eventually(|| fleet.check(&over_read(0)) == unchecked("busy"));
    eventually(|| fleet.post("detections", &overflow(1))["status"] == "covered");
    eventually(|| {
        drop(fleet.send("POST /v1/services/store/check", &over_read(0)));
        receive(fleet.send("GET /metrics", &[])).contains(r#"verdict="abandoned""#)
    });
    again.kill().and_then(|()| again.wait()).unwrap();
}

#[test]
fn checks_that_wait_for_a_worker_keep_no_other_client_out() {
    let fleet = Fleet::with(NO_BUDGET);
    let mut again = fleet.restart_with("api_threads", "1");
    let _endless = fleet.send("POST /v1/services/store/check", ENDLESS);
    eventually(|| fleet.check(&over_read(0)) == unchecked("busy"));
    // The API may now have 20 connections.
    let limit = ["--nofile=80", "--pid", &again.id().to_string()];
    assert!(Command::new("prlimit").args(limit).status().unwrap().success());
    eventually(|| {
        let since = Instant::now();
        let _waiting = [(); 30].map(|()| fleet.send("POST /v1/services/store/check", &[]));
        let policy = receive(fleet.send("GET /v1/services/store/unchecked", &[]));
        policy.contains("not_replayed") && since.elapsed() < Duration::from_secs(1)
    });
    again.kill().and_then(|()| again.wait()).unwrap();
}

#[test]
fn a_costly_sample_delays_neither_a_detection_nor_a_check() {
    let fleet = Fleet::with(NO_BUDGET);
    let mut again = fleet.restart_with("detect", "1.0");
    // With no signature in force, the guard answers at once and leaves the replay to the sample.
    fleet.operate("revoke 1");
    eventually(|| fleet.status()["height"] == 2);
    (0..9000).for_each(|_| assert_eq!(fleet.check(ENDLESS), json!({"verdict": "allow"})));
    assert!(receive(fleet.send("GET /metrics", &[])).contains(r#"status="sample_skipped""#));
    eventually(|| fleet.post("detections", &overflow(1))["status"] == "covered");
    assert_eq!(fleet.check(&overflow(1))["verdict"], "block");
    again.kill().and_then(|()| again.wait()).unwrap();
}

#[test]
fn an_agent_survives_its_roster_being_rewritten() {
    let fleet = Fleet::new();
    let roster = Path::new(&fleet.config()).with_file_name("own-roster");
    fs::copy(cordon_agent::Config::load(fleet.config().as_ref()).unwrap().roster, &roster).unwrap();
    let mut again = fleet.restart_with("roster", "'own-roster'");
    fs::write(&roster, "").unwrap();
    eventually(|| fleet.post("detections", &overflow(1))["status"] == "covered");
    again.kill().and_then(|()| again.wait()).unwrap();
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "clients-41: a request was allowed, and its sample skipped")]
    fn every_request_of_a_burst_that_is_allowed_is_sampled() {
        let fleet = Fleet::with(NO_BUDGET);
        let mut again = fleet.restart_with("detect", "1.0");
        fleet.operate("revoke 1");
        eventually(|| fleet.status()["height"] == 2);
        let skips_after = |count| {
            (0..count).for_each(|_| assert_eq!(fleet.check(ENDLESS), json!({"verdict": "allow"})));
            receive(fleet.send("GET /metrics", &[])).contains(r#"status="sample_skipped""#)
        };
        let [few, burst] = [300, 9000].map(skips_after);
        again.kill().and_then(|()| again.wait()).unwrap();
        assert!(!few, "the control");
        assert!(!burst, "clients-41: a request was allowed, and its sample skipped");
    }
}
