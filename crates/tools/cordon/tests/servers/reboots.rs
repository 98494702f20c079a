//! The saved tables outlast a reboot, and never block what a running server has been told to let through.
//! `transcripts/package.md` checks that the package links them to the disk as `boot` does.

use super::*;

/// Loses what was beside the socket, and links the tables to a lasting folder.
fn boot(fleet: &Fleet, host: usize) {
    let (tables, lasting) =
        (link::tables_path(&fleet.lab.api(host)), fleet.home(host).join("lasting"));
    fs::remove_dir_all(&tables).unwrap();
    fs::create_dir_all(&lasting).unwrap();
    std::os::unix::fs::symlink(&lasting, tables).unwrap();
}

#[test]
fn a_server_that_starts_before_its_agent_is_armed_after_a_reboot() {
    let fleet = Fleet::up();
    let (host, attack) = (fleet.ordinary[0], &inputs("attack/high-shelf")[1]);
    fleet.saved_table(host, |_| true);
    fleet.signal("KILL", [host]);
    eventually(|| fleet.status(host).is_null());
    boot(&fleet, host);
    let agent = fleet.start_agent(host);
    let mut detector = fleet.run(fleet.ordinary[1], DETECTOR);
    outbreak(&fleet, &mut detector, "high-shelf", 1);
    fleet.saved_table(host, |table| table.enforced().count() == 1);
    drop(agent);
    assert!(!fleet.run(host, ORDINARY).answers(attack));

    boot(&fleet, host);
    let depot = fleet.run(host, ORDINARY);
    assert!(!depot.answers(attack), "a confirmed exploit passes");

    // The agent dies as soon as a server obeys the revocation.
    let agent = fleet.start_agent(host);
    outbreak(&fleet, &mut detector, "long-name", 2);
    fleet.wait_until_armed(&depot, 2);
    std::thread::scope(|scope| {
        scope.spawn(|| fleet.operate("revoke 1"));
        eventually(|| depot.answers(attack));
        drop(agent);
    });
    boot(&fleet, host);
    let depot = fleet.run(host, ORDINARY);
    assert!(depot.answers(attack), "a revoked signature blocks");
    assert!(!depot.answers(&inputs("attack/long-name")[1]));

    // A revocation gets through even if its table cannot be saved.
    let _agent = fleet.start_agent(host);
    fleet.wait_until_armed(&depot, 1);
    fs::rename(fleet.home(host).join("lasting"), fleet.home(host).join("lost")).unwrap();
    fleet.operate("revoke 2");
    fleet.wait_until_armed(&depot, 0);
}
