//! Small fleets of real processes, driven through the command line.
//!
//! These tests check safety and eventual progress. They assert no deadline, because a test machine
//! may be arbitrarily slow: deadlines are for the scenarios in `testing/scenarios/`.
#![cfg(feature = "lab")]

mod common;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Child;
use std::time::{Duration, Instant};

use common::{LabFleet, cordon, hosts_in, play_on, safe_and_live, scenario_on, signal};
use serde_json::Value;
use tempfile::TempDir;

const FLEET: &str = "hosts = 24\ncommittee = 4\ndatacenters = 4\nwan_rtt = \"20ms\"\n";

fn scenario(seconds: u32, events: &str) -> TempDir {
    scenario_on(FLEET, seconds, events)
}

fn play(seconds: u32, events: &str) -> Value {
    play_on(FLEET, seconds, events)
}

/// Polls until `done` holds. The time limit only keeps a failing test from hanging.
fn eventually(what: &str, mut done: impl FnMut() -> bool) {
    let since = Instant::now();
    while !done() {
        assert!(since.elapsed() < Duration::from_secs(120), "never: {what}");
        std::thread::yield_now();
    }
}

/// Starts one of a scenario's three lab instances, on loopback addresses that no other test or
/// process uses.
fn instance(dir: &Path, test: u8, place: u8, options: &str) -> Child {
    let [_, a, b, c] = std::process::id().to_be_bytes();
    let address = |place: u8| format!("127.{}.{b}.{c}", 1 + 3 * (3 * (a % 14) + test) + place);
    let machines = [0, 1, 2].map(address).join(",");
    let arguments = format!("--out out{place} --machines {machines} --place {place} {options}");
    cordon(dir, &format!("lab run s.toml {arguments}")).spawn().unwrap()
}

#[test]
fn a_worm_is_stopped_while_legitimate_traffic_flows() {
    let result = play(
        3,
        r#"{ at = "0s", do = "traffic", service = "mailgate", rate = 200 },
           { at = "0s", do = "worm", service = "mailgate", bug = "long-header", doubling = "100ms", infected = 1, detectors = "90%" },
           { at = "1s", do = "outbreak", reporters = 3, bugs = 2, real_every = 2 }"#,
    );
    assert_eq!(result["outbreaks"].as_array().unwrap().len(), 3);
    assert!(result["legit"]["sent"].as_u64() > Some(0));
    assert!(result["attacks"]["sent"].as_u64() > Some(0));
    assert_eq!(result["audited"], true);
}

#[test]
fn real_servers_catch_a_worm_and_keep_their_other_clients() {
    let result = play(
        3,
        r#"{ at = "0s", do = "traffic", service = "depot", rate = 200 },
           { at = "0s", do = "worm", service = "depot", bug = "long-value", doubling = "100ms", infected = 1, detectors = "90%" }"#,
    );
    assert_eq!(result["signatures"], result["outbreaks"].as_array().unwrap().len());
    assert!(result["servers"]["legit"]["sent"].as_u64() > Some(0));
}

/// The servers are judged by their hosts' counts, as those of `examples/` are. In the second run, an attack is
/// filed as legitimate, and a harmless request as a variant.
#[test]
fn an_attack_on_a_packed_server_is_timed_until_all_are_armed_and_every_wrong_answer_shows() {
    let fleet = "hosts = 8\nfit = true\nservers = 1\ndetectors = 1\nwan_rtt = \"0ms\"\n";
    let events = r#"{ at = "0s", do = "traffic", service = "depot", rate = 5, each_server = true },
                    { at = "0s", do = "outbreak", service = "depot", bug = "long-value", reporters = 1 }"#;
    let dir = scenario_on(fleet, 1, events);
    assert!(cordon(dir.path(), "lab pack depot --out packed").status().unwrap().success());
    let depot = dir.path().join("packed/depot");
    let recipe = fs::read_to_string(depot.join("lab.toml")).unwrap();
    fs::write(depot.join("lab.toml"), recipe.replace("answers_each_line = true", "")).unwrap();
    // A machine that built the service again would notice this.
    fs::write(depot.join("benign/broken"), fs::read(depot.join("attack/long-value/00")).unwrap())
        .unwrap();
    let run = || cordon(dir.path(), "lab run s.toml --out out --packed packed").output().unwrap();

    let result = safe_and_live(&dir.path().join("out"), &run());
    assert_eq!((&result["servers"]["hosts"], &result["signatures"]), (&8.into(), &1.into()));
    assert!(result["servers"]["attacks"]["sent"].as_u64() > Some(0));
    assert_eq!(result["servers"]["attacks"]["allowed"], 0);
    let phases = &common::json(&dir.path().join("out/time.json"))["outbreaks"][0]["phases"];
    let times = ["reported", "recorded", "evidence", "first_host", "last_server", "all"];
    let times = times.map(|it| phases[it]["ms"].as_f64().unwrap());
    assert!(times.is_sorted(), "{phases}");

    let attack = fs::read(depot.join("attack/long-value/00")).unwrap();
    for folder in ["legit", "attack/long-value"].map(|it| depot.join(it)) {
        fs::remove_dir_all(&folder).and_then(|()| fs::create_dir(&folder)).unwrap();
        fs::write(folder.join("attack"), &attack).unwrap();
    }
    fs::write(depot.join("attack/long-value/harmless"), "BANNER\n").unwrap();
    assert_eq!(run().status.code(), Some(1));
    let servers = &common::json(&dir.path().join("out/result.json"))["servers"];
    assert!(servers["legit"]["blocked"].as_u64() > Some(0), "{servers}");
    assert!(servers["attacks"]["allowed"].as_u64() > Some(0), "{servers}");
}

#[test]
fn hosts_that_start_with_no_build_are_protected_before_and_after_a_deploy() {
    let fleet = "hosts = 8\nfit = true\neligible = 4\ndetectors = 1\ncopies = { services = 2, ballast_mb = 1 }\n";
    let result = play_on(
        fleet,
        2,
        r#"{ at = "0s", do = "deploy", service = "depot-*" },
           { at = "0s", every = "2s", times = 2, do = "outbreak", service = "depot-*", bug = "long-value", reporters = 1 }"#,
    );
    let services = [0, 1].map(|it| result["outbreaks"][it]["service"].as_str().unwrap());
    assert_eq!(services, ["depot-0", "depot-1"]);
    assert_eq!(result["deploys"]["took_ms"].as_array().unwrap().len(), 1, "{}", result["deploys"]);
    assert!(result["cost"]["others_disk_mb"].as_f64() > Some(2.0), "{}", result["cost"]);
}

#[test]
fn a_second_worm_is_listed_though_a_guard_reports_it_first() {
    let result = play(
        3,
        r#"{ at = "0s", do = "outbreak", service = "keystore", bug = "long-value", reporters = 1 },
           { at = "1s", do = "worm", service = "keystore", bug = "long-owner", doubling = "100ms", infected = 1, detectors = "90%" }"#,
    );
    assert_eq!(result["outbreaks"].as_array().unwrap().len(), 2);
}

#[test]
fn hosts_that_were_away_catch_up_through_a_rotation() {
    let result = play(
        5,
        r#"{ at = "0s", until = "4s", do = "crash", who = "leader" },
           { at = "0s", until = "4s", do = "cut", who = "ordinary", count = 2 },
           { at = "0s", until = "4s", do = "cut", who = "ordinary", count = 2, one_way = true },
           { at = "0s", until = "4s", do = "pause", who = "ordinary", count = 2 },
           { at = "0.5s", do = "backlog", entries = 30, certificates = 3, rotations = 1 },
           { at = "1s", do = "outbreak", reporters = 1 }"#,
    );
    assert_eq!(result["signatures"], 31);
    assert!(result["epochs"].as_u64() >= Some(2));
}

#[test]
fn no_entry_is_lost_to_a_power_cut_or_a_bad_disk() {
    let result = play(
        7,
        r#"{ at = "0s", do = "backlog", entries = 6, certificates = 3 },
           { at = "0.5s", until = "1s", do = "crash", who = "all", disk = "unsynced-lost" },
           { at = "3s", do = "backlog", entries = 6, certificates = 3 },
           { at = "3.5s", until = "4s", do = "crash", who = "committee", count = 1, disk = "old" },
           { at = "3.5s", until = "4s", do = "crash", who = "ordinary", count = 3, disk = "old" },
           { at = "3.5s", until = "4s", do = "crash", who = "ordinary", count = 3, disk = "empty" },
           { at = "3.5s", until = "4s", do = "crash", who = "ordinary", count = 3, disk = "corrupt" },
           { at = "6s", do = "outbreak", reporters = 1 }"#,
    );
    assert_eq!(result["signatures"], 13);
}

#[test]
fn what_is_detected_without_a_quorum_is_confirmed_on_healing() {
    let result = play(
        4,
        r#"{ at = "0s", until = "3s", do = "cut", who = "committee", count = 2 },
           { at = "0.1s", do = "outbreak", reporters = 1 }"#,
    );
    assert_eq!(result["signatures"], 1);
}

#[test]
fn hosts_that_turn_bad_later_still_count_in_an_earlier_outbreak() {
    let result = play(
        4,
        r#"{ at = "0s", do = "outbreak", reporters = 1 },
           { at = "3s", do = "worm", doubling = "1h", infected = 2, detectors = 0 },
           { at = "3s", do = "bad-relays", count = 2, behaviour = "swallow" }"#,
    );
    assert_eq!(result["outbreaks"][0]["installed"], 24);
    let slowest = result["outbreaks"][0]["slowest"].as_array().unwrap();
    let explained = |host: &Value| {
        let times = ["received_ms", "read_ms", "immunity_ms"].map(|name| host[name].as_f64());
        times[0].is_some() && times.is_sorted()
    };
    assert!(slowest.iter().any(explained), "{slowest:?}");
}

#[test]
fn three_machines_play_one_scenario_and_their_histories_merge() {
    let dir = scenario(
        2,
        r#"{ at = "0s", until = "1.5s", do = "crash", who = "datacenter", count = 1 },
           { at = "0.5s", do = "outbreak", reporters = 6 }"#,
    );
    let start = |place| instance(dir.path(), 0, place, "");
    let outputs = [0, 1, 2].map(start).map(|lab| lab.wait_with_output().unwrap());
    let result = safe_and_live(&dir.path().join("out0"), &outputs[0]);
    assert!(outputs.iter().all(|output| output.status == outputs[0].status), "{outputs:?}");
    assert_eq!(result["outbreaks"][0]["reporters"], 6);

    let merged = cordon(dir.path(), "lab merge out0 out1 out2 --out all").output().unwrap();
    assert_eq!(safe_and_live(&dir.path().join("all"), &merged)["outbreaks"], result["outbreaks"]);
    let partial = cordon(dir.path(), "lab merge out1 out2 --out some").output().unwrap();
    assert_eq!(partial.status.code(), Some(2));
}

#[test]
fn a_machine_that_goes_on_to_its_next_run_waits_for_place_0() {
    let dir = scenario(1, r#"{ at = "0s", do = "outbreak", reporters = 1 }"#);
    let runs = |place| {
        ["", "--seed 2"].map(|it| instance(dir.path(), 2, place, it).wait_with_output().unwrap())
    };
    let outputs = std::thread::scope(|scope| {
        [0, 1, 2].map(|place| scope.spawn(move || runs(place))).map(|it| it.join().unwrap())
    });
    assert!(outputs.as_flattened().iter().all(|it| it.status.code() < Some(2)), "{outputs:?}");
    assert_eq!(safe_and_live(&dir.path().join("out0"), &outputs[0][1])["run"]["seed"], 2);
}

#[test]
fn a_large_run_that_loses_a_machine_still_writes_its_result_and_exits_with_2() {
    let dir = scenario(2, r#"{ at = "1s", do = "outbreak", reporters = 12 }"#);
    let [_, a, b, c] = std::process::id().to_be_bytes();
    let machines =
        Vec::from_iter((0..12).map(|place| format!("127.{}.{b}.{c}", 130 + 12 * (a % 10) + place)));
    let start = |place| {
        let arguments =
            format!("--out out{place} --machines {} --place {place}", machines.join(","));
        cordon(dir.path(), &format!("lab run s.toml {arguments}")).spawn().unwrap()
    };
    let mut labs = Vec::from_iter((0..12).map(start));
    let mut said = BufReader::new(labs[0].stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("every host is ready")));
    signal("INT", labs[11].id());
    assert!(labs.iter_mut().all(|lab| lab.wait().unwrap().code() == Some(2)));
    let result = common::json(&dir.path().join("out0/result.json"));
    assert!(result["losses"][0].as_str().unwrap().contains("place 11"), "{result}");
    assert_eq!(result["outbreaks"][0]["installed"], 22);
    assert_eq!(result["outbreaks"][0]["late_by_place"]["11"], 2);
}

#[test]
fn a_machine_that_lost_power_joins_again() {
    let dir = scenario(600, r#"{ at = "0s", do = "outbreak", reporters = 1 }"#);
    let start = |place| instance(dir.path(), 1, place, "--outside-faults");
    let [mut first, mut second, mut third] = [0, 1, 2].map(start);
    let mut said = BufReader::new(first.stderr.take().unwrap()).lines();
    let mut hear = |text| assert!(said.any(|line| line.unwrap().contains(text)), "{text}");
    hear("signature confirmed");
    third.kill().and_then(|()| third.wait()).unwrap();
    hear("place 2 is lost");
    eventually("its hosts are gone", || hosts_in(dir.path()) == 16);
    let mut third = instance(dir.path(), 1, 2, "--outside-faults --resume");
    hear("place 2 is back");
    eventually("its hosts are back", || hosts_in(dir.path()) == 24);
    signal("INT", first.id());
    for lab in [&mut first, &mut second, &mut third] {
        assert_eq!(lab.wait().unwrap().code(), Some(2));
    }
    assert_eq!(hosts_in(dir.path()), 0);
}

#[test]
fn no_host_outlives_the_lab_even_if_paused() {
    for (name, code) in [("INT", Some(2)), ("KILL", None)] {
        let events = r#"{ at = "0s", do = "pause", who = "ordinary", count = 5 },
                        { at = "0.2s", do = "traffic", service = "mailgate", rate = 1 }"#;
        let dir = scenario(600, events);
        let mut lab = cordon(dir.path(), "lab run s.toml --out out").spawn().unwrap();
        let mut said = BufReader::new(lab.stderr.take().unwrap()).lines();
        assert!(said.any(|line| line.unwrap().contains("traffic")));
        assert_eq!(hosts_in(dir.path()), 24);
        signal(name, lab.id());
        assert_eq!(lab.wait().unwrap().code(), code);
        eventually("the hosts are gone", || hosts_in(dir.path()) == 0);
    }
}

#[test]
fn down_ends_a_running_fleet_with_its_restarted_hosts() {
    let fleet = LabFleet::up(tempfile::tempdir().unwrap(), "--hosts 8");
    let second = fleet.run("lab up --dir fleet --hosts 8 --committee 4");
    assert!(String::from_utf8_lossy(&second.stderr).contains("cordon lab down"));

    let (dir, host, api) = (fleet.dir(), fleet.host(7), fleet.api(7));
    signal("KILL", &host["pid"]);
    eventually("the host is dead", || UnixStream::connect(&api).is_err());
    fs::remove_dir_all(host["data"].as_str().unwrap()).unwrap();
    let log = fs::File::create(dir.join("restarted.log")).unwrap();
    let mut again = fleet.command(7).stderr(log).spawn().unwrap();
    let status = || -> std::io::Result<String> {
        let (mut api, mut reply) = (UnixStream::connect(&api)?, String::new());
        api.write_all(b"GET /v1/status HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")?;
        api.read_to_string(&mut reply).map(|_| reply)
    };
    eventually("it is ready again", || {
        assert!(
            again.try_wait().unwrap().is_none(),
            "{:?}",
            fs::read_to_string(dir.join("restarted.log"))
        );
        status().is_ok_and(|reply| reply.contains("\"ready\":true"))
    });

    assert!(fleet.run("lab down --dir fleet").status.success());
    assert_eq!(hosts_in(dir), 0);
    again.wait().unwrap();
}

#[test]
fn with_no_compiler_the_lab_and_a_drill_run_on_built_services() {
    let dir = scenario(1, r#"{ at = "0s", do = "outbreak", reporters = 1 }"#);
    for name in ["fresh", "mailgate"] {
        let folder = cordon_fixtures::service(name).unwrap().unpack(dir.path()).unwrap();
        cordon_sandbox::build(&folder).unwrap();
    }
    let fleet = LabFleet::up(dir, "--hosts 8 --service mailgate");
    let run = |command| cordon(fleet.dir(), command).env("PATH", "/nowhere").output().unwrap();
    let (lab, drill) = ("lab run s.toml --out out", "drill --config fleet/operator.toml");
    for refused in [lab, drill].map(run) {
        assert!(String::from_utf8_lossy(&refused.stderr).contains("a built copy"), "{refused:?}");
    }
    assert!(run("enrol fresh --config fleet/operator.toml").status.success());
    let drilled = run(drill);
    assert!(String::from_utf8_lossy(&drilled.stdout).contains("confirmed within"), "{drilled:?}");
    safe_and_live(&fleet.dir().join("out"), &run("lab run s.toml --out out --service fresh"));
}

#[test]
fn a_run_that_cannot_be_made_exits_with_2_and_says_why() {
    for (events, advice) in [
        (r#"{ at = "0s", do = "crash", whom = "all" }"#, "unknown field `whom`"),
        (r#"{ at = "0s", do = "traffic", service = "nope", rate = 1 }"#, "`services`"),
        (
            r#"{ at = "0s", do = "outbreak", service = "mailgate", bug = "x", reporters = 1 }"#,
            "long-header",
        ),
        (r#"{ at = "0s", do = "backlog", entries = 1000000 }"#, "ask for fewer"),
    ] {
        let output =
            cordon(scenario(1, events).path(), "lab run s.toml --out out").output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains(advice), "{output:?}");
    }
}

#[test]
fn every_host_can_be_replaced_amid_outbreaks_crashes_and_traitors() {
    let dir = tempfile::tempdir().unwrap();
    let command =
        "lab turnover --out out --hosts 16 --committee 4 --datacenters 2 --times 1 --crowd 8";
    let output = cordon(dir.path(), command).output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    let result = common::json(&dir.path().join("out/result.json"));
    for (promise, held) in result["promises"].as_object().unwrap() {
        assert!(held == true || promise == "deadline" || promise == "catch_up", "{result}");
    }
    let outbreaks = result["outbreaks"].as_array().unwrap();
    assert!(outbreaks.len() == 5 && outbreaks.iter().all(|it| it["installed"] == it["healthy"]));
    assert_eq!((&result["never_ready"], hosts_in(dir.path())), (&0.into(), 0));
}
