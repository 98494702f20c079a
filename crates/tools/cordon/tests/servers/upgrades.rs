//! `cordon upgrade` while servers of both builds run.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::fleet::{Depot, Fleet, eventually, inputs, make};
use crate::{DETECTOR, ORDINARY, outbreak};

const NEW_DETECTOR: &str = "--detect always -- new/depot 0";
const NEW_ORDINARY: &str = "--detect never -- new/depot 0";

/// These give new keys to all the sites of `find`, which has a tolerated read, and of `greet`.
const MOVE_FIND: (&str, &str) = ("find(const char *key) {", "find(const char *key) {\n\n");
const MOVE_GREET: (&str, &str) = ("    char shouted[24];", "\n\n    char shouted[24];");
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

    // The old build's tolerated read stays tolerated, even after a reboot has emptied the agent's folder.
    let tolerated = fleet.saved_table(host, |table| table.certified.len() == 4).tolerated.unwrap();
    let sites = [crate::sites(&fleet), crate::sites_in(&fleet, "new")];
    assert!(
        sites.iter().all(|it| tolerated.iter().any(|fault| it.get(fault.0.name.site).is_some()))
    );
    fleet.signal("KILL", [host]);
    eventually(|| fleet.status(host).is_null());
    fs::remove_dir_all(cordon_native::link::tables_path(&fleet.lab.api(host))).unwrap();
    let _agent = fleet.start_agent(host);
    assert_eq!(fleet.saved_table(host, |table| !table.provisional).tolerated, Some(tolerated));

    // A revocation lifts the bug under both its names. A detector would otherwise stop it.
    fleet.operate("revoke 3");
    let new_detector = fleet.run(2, NEW_DETECTOR);
    for depot in [&detector, &new_detector] {
        fleet.wait_until_armed(depot, 2);
        assert!(depot.answers(format!("NAME {}\n", "n".repeat(24)).as_bytes()));
        assert!(stops(depot, "long-value"));
    }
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

    // The new build stays staged. The next signature shows that the server has a later table.
    let height = fleet.status(0)["height"].as_u64().unwrap() as usize;
    outbreak(&fleet, &mut detector, "long-name", height + 1);
    fleet.wait_until_armed(&old, 2);
    assert!(stops(&old, "high-shelf"));
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "upgrade-1: the old build's server lets it through")]
    fn a_bug_that_is_confirmed_after_an_upgrade_is_stopped_in_the_old_build_too() {
        let fleet = Fleet::up();
        let old = fleet.run(1, ORDINARY);
        write_new_version(&fleet, &[MOVE_GREET]);
        fleet.operate("upgrade new");
        fleet.operate("status --wait");
        let detector = fleet.run(0, NEW_DETECTOR);
        assert!(stops(&detector, "long-name"));
        fleet.wait_until_armed(&old, 1);
        let is_answered = old.answers(format!("NAME {}\n", "n".repeat(24)).as_bytes());
        assert!(!is_answered, "upgrade-1: the old build's server lets it through");
    }
}
