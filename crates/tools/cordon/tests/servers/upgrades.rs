//! `cordon upgrade` while servers of both builds run.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use serde_json::Value;

use crate::fleet::{Depot, Fleet, eventually, inputs, make};
use crate::{DETECTOR, ORDINARY, outbreak};

const NEW_DETECTOR: &str = "--detect always -- new/depot 0";
const NEW_ORDINARY: &str = "--detect never -- new/depot 0";

/// These give new keys to all the sites of `find`, which has a tolerated read, of `greet` and of `put`.
const MOVE_FIND: (&str, &str) = ("find(const char *key) {", "find(const char *key) {\n\n");
const MOVE_GREET: (&str, &str) = ("    char shouted[24];", "\n\n    char shouted[24];");
const MOVE_PUT: (&str, &str) = ("    char *stored =", "\n\n    char *stored =");
const FIX_SHELF: (&str, &str) = ("% 32]", "% 16]");

/// Compiles an edited copy of the service in the folder `new`.
fn write_new_version(fleet: &Fleet, edits: &[(&str, &str)]) {
    let dir = fleet.lab.dir();
    let copy =
        std::process::Command::new("cp").args(["-r", "depot", "new"]).current_dir(dir).status();
    assert!(copy.unwrap().success());
    let mut source = fs::read_to_string(dir.join("new/depot.c")).unwrap();
    for (old, new) in edits {
        assert!(source.contains(old));
        source = source.replace(old, new);
    }
    fs::write(dir.join("new/depot.c"), source.replace("shouted", "loud")).unwrap();
    make(&dir.join("new"));
}

fn kinds(fleet: &Fleet) -> Vec<String> {
    let log: Value = fleet.get(0, "/v1/log?from=1").parse().unwrap();
    log["entries"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["kind"].as_str().unwrap().into())
        .collect()
}

/// The shortest name that overruns the buffer in `greet`, which harms nothing if it goes ahead.
fn greets(depot: &Depot) -> bool {
    depot.answers(format!("NAME {}\n", "n".repeat(24)).as_bytes())
}

fn stops(depot: &Depot, bug: &str) -> bool {
    inputs(&format!("attack/{bug}")).iter().all(|variant| !depot.answers(variant))
}

#[test]
fn an_upgrade_under_attack_lets_nothing_through_and_blocks_nothing_legitimate() {
    let fleet = Fleet::up();
    let host = fleet.ordinary[0];
    let (mut detector, mut old) = (fleet.run(host, DETECTOR), fleet.run(1, ORDINARY));
    let bugs = ["high-shelf", "long-value", "long-name"];
    for (earlier, bug) in bugs.into_iter().enumerate() {
        outbreak(&fleet, &mut detector, bug, earlier + 1);
    }
    fleet.wait_until_armed(&old, 3);

    // One bug is fixed, one is as it was, and one has a new name.
    write_new_version(&fleet, &[FIX_SHELF, MOVE_GREET, MOVE_FIND]);
    let is_upgraded = AtomicBool::new(false);
    std::thread::scope(|threads| {
        threads.spawn(|| {
            eventually(|| {
                let is_last = is_upgraded.load(SeqCst);
                assert!(bugs.iter().all(|bug| stops(&old, bug)));
                old.carries_on();
                for bug in &bugs[1..] {
                    let answer =
                        fleet.post(1, "check?report=false", &inputs(&format!("attack/{bug}"))[1]);
                    assert_eq!(answer["verdict"], "block", "{answer}");
                }
                is_last
            });
        });
        fleet.operate("upgrade new");
        fleet.operate("status --wait");
        is_upgraded.store(true, SeqCst);
    });
    let mut new = fleet.run(2, NEW_ORDINARY);
    [&old, &new, &detector].iter().for_each(|depot| fleet.wait_until_armed(depot, 4));
    assert!(bugs.iter().all(|bug| stops(&old, bug)));
    assert!(stops(&new, "long-value") && stops(&new, "long-name"));
    assert!(new.answers(&inputs("attack/high-shelf")[0]));
    new.carries_on();
    assert_eq!([&old, &new].map(|it| fleet.view(it)["build"].take()), [0, 1]);
    let moved = ["add_build", "signature", "add_build"];
    assert_eq!(kinds(&fleet), [["signature"; 3], moved].concat());

    // The old build's tolerated read stays tolerated, even after the host has lost its disk.
    let tolerated = fleet.saved_table(host, |table| table.certified.len() == 4).tolerated.unwrap();
    let sites = [crate::sites(&fleet), crate::sites_in(&fleet, "new")];
    assert!(
        sites.iter().all(|it| tolerated.iter().any(|fault| it.get(fault.0.name.site).is_some()))
    );
    fleet.signal("KILL", [host]);
    eventually(|| fleet.status(host).is_null());
    fs::remove_dir_all(cordon_native::link::tables_path(&fleet.lab.api(host))).unwrap();
    fs::remove_dir_all(fleet.lab.host(host)["data"].as_str().unwrap()).unwrap();
    let _agent = fleet.start_agent(host);
    assert_eq!(fleet.saved_table(host, |table| !table.provisional).tolerated, Some(tolerated));

    // A revocation lifts the bug under both its names. A detector would otherwise stop it.
    fleet.operate("revoke 3");
    let new_detector = fleet.run(2, NEW_DETECTOR);
    for depot in [&detector, &new_detector] {
        fleet.wait_until_armed(depot, 2);
        assert!(greets(depot));
        assert!(stops(depot, "long-value"));
    }

    // The signatures outlive the build that they were proved on.
    fleet.operate("retire depot --older --force");
    fleet.operate("status --wait");
    eventually(|| fleet.view(&old)["build"].is_null());
    assert!(stops(&new, "long-value") && stops(&fleet.run(host, NEW_ORDINARY), "long-value"));
    new.carries_on();
    fleet.operate("audit");
}

/// Each old server is attacked, and keeps its client, from before the upgrade until a new one has taken its place.
#[test]
fn a_roll_from_one_build_to_the_next_under_attack_lets_nothing_through_and_loses_nothing() {
    let fleet = Fleet::up();
    let bugs = ["high-shelf", "long-value", "long-name"];
    let mut detector = fleet.run(fleet.ordinary[0], DETECTOR);
    for (earlier, bug) in bugs.into_iter().enumerate() {
        outbreak(&fleet, &mut detector, bug, earlier + 1);
    }
    drop(detector);
    let old = Vec::from_iter((0..3).map(|host| (fleet.run(host, ORDINARY), false)));
    old.iter().for_each(|it| fleet.wait_until_armed(&it.0, 3));
    write_new_version(&fleet, &[FIX_SHELF, MOVE_GREET, MOVE_FIND]);

    let attack = |(depot, is_new): &mut (Depot, bool)| {
        assert!(!greets(depot) && stops(depot, "long-name") && stops(depot, "long-value"));
        assert!(inputs("attack/high-shelf").iter().all(|it| depot.answers(it) == *is_new));
        depot.carries_on();
    };
    let (mut servers, (started, replacements)) = (old, std::sync::mpsc::channel());
    std::thread::scope(|threads| {
        let roll = threads.spawn(|| {
            fleet.operate("upgrade new");
            fleet.operate("status --wait");
            for host in 0..3 {
                let new = fleet.run(host, NEW_ORDINARY);
                fleet.wait_until_armed(&new, 4);
                started.send(new).unwrap();
            }
            // It is refused while an old server runs.
            let retire = || fleet.lab.run("retire depot --older --config fleet/operator.toml");
            eventually(|| retire().status.success());
            fleet.operate("status --wait");
        });
        loop {
            let is_last = roll.is_finished();
            servers.iter_mut().for_each(attack);
            match replacements.try_recv() {
                Ok(new @ Depot { host, .. }) => servers[host] = (new, true),
                Err(_) if is_last => break,
                Err(_) => {}
            }
        }
    });
    assert!(servers.iter().all(|it| fleet.view(&it.0)["build"] == 1));
    assert_eq!(kinds(&fleet)[3..], ["add_build", "signature", "add_build", "retire_builds"]);
}

#[test]
fn an_upgrade_whose_benign_requests_hold_an_exploit_lifts_nothing() {
    let fleet = Fleet::up();
    let (mut detector, old) = (fleet.run(0, DETECTOR), fleet.run(1, ORDINARY));
    outbreak(&fleet, &mut detector, "high-shelf", 1);
    write_new_version(&fleet, &[]);
    fs::write(fleet.lab.dir().join("new/benign/slip"), "SHELF 31\n").unwrap();
    let upgrade = fleet.lab.run("upgrade new --config fleet/operator.toml");
    assert!(String::from_utf8_lossy(&upgrade.stderr).contains("make tolerated"), "{upgrade:?}");

    assert_eq!(kinds(&fleet), ["signature"]);

    // The next signature shows that the servers have later tables.
    fleet.operate("upgrade new --lift 1");
    let new = fleet.run(1, NEW_ORDINARY);
    outbreak(&fleet, &mut detector, "long-value", 3);
    [&old, &new].iter().for_each(|depot| fleet.wait_until_armed(depot, 2));
    assert!(stops(&old, "high-shelf") && new.answers(b"SHELF 31\n"));
}

#[test]
fn a_bug_that_is_found_on_either_build_is_stopped_in_both() {
    let fleet = Fleet::up();
    write_new_version(&fleet, &[FIX_SHELF, MOVE_GREET, MOVE_PUT]);
    fleet.operate("upgrade new");
    fleet.operate("status --wait");
    let mut servers = [ORDINARY, NEW_ORDINARY].map(|it| fleet.run(1, it));
    // Each build gets a detector of its own.
    let detectors =
        [(0, "-- depot/depot 0"), (2, "-- new/depot 0")].map(|it| fleet.run(it.0, it.1));
    eventually(|| detectors.iter().all(|it| fleet.view(it)["detector"] == true));
    let [mut old_detector, mut new_detector] = detectors;
    outbreak(&fleet, &mut new_detector, "long-name", 3);
    outbreak(&fleet, &mut old_detector, "long-value", 5);
    let [shelf, name] =
        ["high-shelf", "long-name"].map(|it| inputs(&format!("attack/{it}")).remove(0));
    assert_eq!(fleet.post(0, "detections", &shelf)["status"], "reported");
    assert_eq!(fleet.post(0, "detections", &name)["status"], "covered");
    fleet.operate("status --wait 6");
    assert_eq!(fleet.post(1, "check", &shelf)["verdict"], "allow");
    for depot in &mut servers {
        fleet.wait_until_armed(depot, 5);
        assert!(!greets(depot) && stops(depot, "long-name") && stops(depot, "long-value"));
        depot.carries_on();
    }
    assert!(stops(&servers[0], "high-shelf"));

    // One command revokes both of a bug's entries.
    fleet.operate("revoke 2");
    for depot in &servers {
        fleet.wait_until_armed(depot, 3);
        assert!(greets(depot));
    }

    // A rollback needs no new build, and no signature.
    fleet.operate("upgrade depot");
    fleet.operate("retire depot --build 1 --force");
    fleet.operate("status --wait");
    assert_eq!(kinds(&fleet)[8..], ["add_build", "retire_builds"]);
    assert_eq!(fleet.view(&servers[0])["build"], 0);
    assert_eq!(fleet.post(1, "check", &shelf)["entry"], 6);
}

#[test]
fn a_revoked_bug_stays_revoked_under_a_new_name_and_in_another_fleet() {
    let fleet = Fleet::up();
    let mut detector = fleet.run(0, DETECTOR);
    outbreak(&fleet, &mut detector, "long-name", 1);
    outbreak(&fleet, &mut detector, "long-value", 2);
    fleet.operate("revoke 1");
    write_new_version(&fleet, &[MOVE_GREET]);
    fleet.operate("upgrade new");
    fleet.operate("status --wait");
    let check = |fleet: &Fleet, arguments| {
        fleet.saved_table(1, |table| table.certified.len() == 1);
        let detector = fleet.run(1, arguments);
        eventually(|| fleet.view(&detector)["detector"] == true);
        assert!(greets(&detector) && stops(&detector, "long-value"));
    };
    fleet.saved_table(1, |table| table.revoked.len() == 2);
    check(&fleet, NEW_DETECTOR);
    assert_eq!(kinds(&fleet)[3..], ["add_build"]);

    fleet.operate("audit --export export");
    let other = Fleet::up();
    other.operate(&format!("import {}", fleet.lab.dir().join("export").display()));
    other.operate("status --wait");
    check(&other, DETECTOR);
    assert_eq!(kinds(&other), ["bar", "signature"]);

    // The imported revocation follows an edit by the export's evidence, which is then needed no longer.
    write_new_version(&other, &[MOVE_GREET]);
    let upgrade = other.lab.run("upgrade new --config fleet/operator.toml");
    assert!(String::from_utf8_lossy(&upgrade.stderr).contains("give --imported"), "{upgrade:?}");
    other.operate(&format!("upgrade new --imported {}", fleet.lab.dir().join("export").display()));
    other.saved_table(1, |table| table.revoked.len() == 2);
    other.operate("status --wait");
    check(&other, NEW_DETECTOR);
    ["upgrade depot", "upgrade new"].iter().for_each(|it| other.operate(it));

    // A service that is retired and enrolled again gets its decisions back too.
    ["retire depot --force", "enrol new", "status --wait"].iter().for_each(|it| fleet.operate(it));
    assert_eq!(kinds(&fleet)[4..], ["retire", "reenrol", "bar", "signature", "add_build"]);

    // Its old entries still name their bugs.
    let check = || fleet.post(1, "check?report=false", &inputs("attack/long-value")[0]);
    assert_eq!(check()["entry"], 8);
    let config = fleet.home(1).join("agent.toml");
    let lifted = fleet.lab.run(&format!("override --entry 2 --config {}", config.display()));
    assert!(lifted.status.success(), "{lifted:?}");
    assert_eq!(check()["would_block"], 8);
    fleet.saved_table(1, |table| table.overridden.as_ref().is_some_and(|it| it.len() == 1));
}

#[test]
fn the_signature_of_a_harness_protects_the_server_that_replaces_it() {
    let fleet = Fleet::up();
    let harness = "static void greet(const unsigned char *name, long length) {
            volatile char shouted[24];
            for (long at = 0; at < length; at++) shouted[at] = name[at];
        }
        int LLVMFuzzerTestOneInput(const unsigned char *line, unsigned long size) {
            if (size > 5) greet(line + 5, size - 5);
            return 0;
        }";
    let settings = "name = 'depot'\nsources = ['harness.c']\nmax_request_bytes = 512\n";
    let folder = fleet.lab.dir().join("harness");
    fs::create_dir_all(folder.join("benign")).unwrap();
    for (name, text) in
        [("harness.c", harness), ("service.toml", settings), ("benign/0", "NAME ada\n")]
    {
        fs::write(folder.join(name), text).unwrap();
    }
    ["retire depot", "enrol harness", "status --wait"].iter().for_each(|it| fleet.operate(it));
    assert_eq!(fleet.post(0, "detections", &inputs("attack/long-name")[0])["status"], "reported");
    ["status --wait 3", "upgrade depot", "status --wait"].iter().for_each(|it| fleet.operate(it));
    let mut server = fleet.run(1, ORDINARY);
    fleet.operate("retire depot --older");
    // The bug has a name in each.
    fleet.wait_until_armed(&server, 2);
    assert!(!greets(&server) && stops(&server, "long-name"));
    server.carries_on();
}

#[test]
fn the_status_names_a_signature_that_slows_a_server_until_its_patch_ends_it_for_that_build() {
    let fleet = Fleet::up();
    let (mut detector, old) = (fleet.run(0, DETECTOR), fleet.run(1, ORDINARY));
    outbreak(&fleet, &mut detector, "high-shelf", 1);
    fleet.wait_until_armed(&old, 1);
    let slow_after_traffic = |depots: &[&Depot]| {
        depots.iter().for_each(|it| assert!((0..100).all(|_| it.answers(b"SHELF 1\n"))));
        let status: Value = fleet.output_of("status --json").parse().unwrap();
        assert_eq!(status["gaps"].to_string().matches("everywhere").count(), 0);
        status["slow"].to_string()
    };
    eventually(|| slow_after_traffic(&[&old]).contains(": 1 server, on "));

    // The bug's global keeps its name.
    write_new_version(&fleet, &[FIX_SHELF]);
    let advice = fleet.output_of("upgrade new");
    assert!(
        advice.contains("cordon.patched 1") && advice.contains("shelves in depot.c"),
        "{advice}"
    );
    let mark = r#"__attribute__((annotate("cordon.patched 1")))"#;
    let source = fs::read_to_string(fleet.lab.dir().join("new/depot.c")).unwrap();
    let places = advice.split_once(" on ").unwrap().1;
    let is_named = |line: &str| {
        let name = line.split(['(', '[']).next().unwrap().rsplit([' ', '*']).next().unwrap();
        !line.starts_with(' ')
            && !name.is_empty()
            && places.split(' ').any(|it| it == name)
            && line.contains('{')
    };
    let marked =
        |line| if is_named(line) { format!("{mark} {line}\n") } else { format!("{line}\n") };
    fs::write(fleet.lab.dir().join("new/depot.c"), String::from_iter(source.lines().map(marked)))
        .unwrap();
    make(&fleet.lab.dir().join("new"));
    let report = fleet.output_of("upgrade new");
    assert!(report.contains("no longer trips") && !report.contains("cordon.patched"), "{report}");

    let new = fleet.run(2, NEW_ORDINARY);
    fleet.wait_until_armed(&new, 1);
    assert!(stops(&old, "high-shelf"), "the old build keeps the signature");
    eventually(|| slow_after_traffic(&[&old, &new]).contains(": 1 server, on "));
    drop(old);
    eventually(|| slow_after_traffic(&[&new]) == "[]");
}
