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
}

/// A fleet, one of its hosts that has saved a signature, and an attack which that stops.
fn with_saved_signature() -> (Fleet, usize, Vec<u8>) {
    let fleet = Fleet::up();
    let host = fleet.ordinary[0];
    outbreak(&fleet, &mut fleet.run(fleet.ordinary[1], DETECTOR), "high-shelf", 1);
    fleet.saved_table(host, |table| table.enforced().count() == 1);
    (fleet, host, inputs("attack/high-shelf").remove(1))
}

#[test]
fn a_full_disk_keeps_no_table_with_a_revoked_signature() {
    let (fleet, host, attack) = with_saved_signature();
    fleet.signal("KILL", [host]);
    eventually(|| fleet.status(host).is_null());
    let agent = fleet.start_agent_on_full_disk(host);
    fleet.operate("revoke 1");
    eventually(|| !link::tables_path(&fleet.lab.api(host)).join("depot").exists());
    drop(agent);
    assert!(fleet.run(host, ORDINARY).answers(&attack));
}

#[test]
fn a_revocation_that_could_not_be_saved_holds_in_a_new_server() {
    let (fleet, host, attack) = with_saved_signature();
    let depot = fleet.run(host, ORDINARY);
    fleet.signal("KILL", [host]);
    eventually(|| fleet.status(host).is_null());

    // A running server gets the revocation although the folder is out of reach.
    let (tables, away) = (link::tables_path(&fleet.lab.api(host)), fleet.home(host).join("away"));
    fs::rename(&tables, &away).unwrap();
    let link_to = |target: &std::path::Path| {
        let next = tables.with_extension("next");
        std::os::unix::fs::symlink(target, &next).unwrap();
        fs::rename(next, &tables).unwrap();
    };
    link_to(&away);
    let agent = fleet.start_agent(host);
    fleet.wait_until_armed(&depot, 1);
    link_to(&away.join("missing"));
    fleet.operate("revoke 1");
    fleet.wait_until_armed(&depot, 0);
    let note = link::unsaved_path(&fleet.lab.api(host)).join("depot");
    eventually(|| note.exists());
    drop(agent);
    link_to(&away);
    assert!(fleet.run(host, ORDINARY).answers(&attack), "a revoked signature blocks");

    let agent = fleet.start_agent(host);
    eventually(|| !note.exists());
    drop(agent);
    assert!(fleet.run(host, ORDINARY).answers(&attack), "the note went before the table came");
}
