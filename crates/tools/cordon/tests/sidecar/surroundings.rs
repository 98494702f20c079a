//! `cordon run` and the sidecar in what systemd, containers and busy agents give them.

use super::*;

fn ignored_signals(process: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:")).unwrap();
    u64::from_str_radix(mask.trim(), 16).unwrap()
}

#[test]
fn a_server_ignores_just_the_signals_that_its_parent_did() {
    let (sigpipe, sigchld) = (1 << 12, 1 << 16);
    for (names, wanted) in [("USR1", 0), ("PIPE", sigpipe), ("CHLD", sigchld)] {
        let host = Host::new();
        let mut server = host.start_under(&format!("exec env --ignore-signal={names} \"$@\""), "");
        assert_eq!(ignored_signals(&server.line()) & (sigpipe | sigchld), wanted, "{names}");
    }
}

#[test]
fn a_server_starts_although_its_warning_cannot_be_written() {
    let host = Host::new();
    let mut server = host.start_under("exec \"$@\" 2>/dev/full", "");
    assert_eq!(server.line(), server.child.id().to_string());
}

#[test]
fn a_sidecar_follows_its_agent_under_a_filter_that_kills_for_a_change_of_priority() {
    let host = Host::new();
    let mut server = host.start_under("exec \"$0\" \"$@\"", "");
    server.line();
    let listener = host.listen();
    listener.set_nonblocking(true).unwrap();
    host.wait_for_processes(|_| listener.accept().is_ok());
    listener.set_nonblocking(false).unwrap();
    let mut agent = Agent::accept(&listener);
    agent.publish(&certified([name(1, 2)]), false);
    assert_eq!(agent.armed().signatures, 1);
    assert!(server.stops(write(1, 2)));
}

#[test]
fn a_containers_first_process_has_no_child_to_wait_for() {
    let host = Host::new();
    let mut server = host.start_under("exec unshare -rpf --mount-proc \"$@\"", "");
    assert_eq!([server.line(), server.ask("children")], ["1", "none"]);
    let mut agent = Agent::accept(&host.listen());
    agent.publish(&certified([name(1, 2)]), false);
    assert_eq!(agent.armed(), link::Armed { pid: 1, signatures: 1, detector: false });
    assert!(server.stops(write(1, 2)));
}

#[test]
fn what_a_server_stopped_reaches_an_agent_that_starts_after_its_end() {
    let (host, table) = (Host::new(), certified([name(1, 2)]));
    save(link::tables_path(&host.api()), &table);
    assert!(host.start("").stops(write(1, 2)));
    let listener = host.listen();
    listener.set_nonblocking(true).unwrap();
    let left = host.wait_for_processes(|all| all.is_empty() || listener.accept().is_ok());
    assert!(!left.is_empty(), "the sidecar has ended with its counts");
    listener.set_nonblocking(false).unwrap();
    let mut agent = Agent::accept(&listener);
    agent.publish(&table, false);
    assert_eq!(agent.counts()[0].fault, write(1, 2));
}

fn save(folder: std::path::PathBuf, table: &Table) {
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join("new"), table.encode()).unwrap();
    fs::rename(folder.join("new"), folder.join("depot")).unwrap();
}

#[test]
fn a_server_starts_with_the_unsaved_table_if_the_saved_one_is_gone() {
    let host = Host::new();
    save(link::unsaved_path(&host.api()), &certified([name(1, 2)]));
    assert_eq!(host.start("").ask("armed"), "1 recording");
}

#[test]
fn a_server_that_its_agent_has_no_room_for_follows_the_saved_table() {
    let host = Host::new();
    let mut server = host.start("");
    let (listener, since) = (host.listen(), Instant::now());
    for count in 1..3 {
        save(link::tables_path(&host.api()), &certified((1..=count).map(|site| name(site, 2))));
        while server.ask("armed") != format!("{count} recording") {
            assert!(since.elapsed() < PATIENCE);
            drop(listener.accept());
        }
    }
}

/// An agent that is killed, or whose disk fails, can leave either file behind the other.
#[test]
fn a_server_starts_with_the_later_of_the_two_files() {
    let revoked = Table { revoked: [name(1, 2)].into(), ..certified([]) };
    for (noted_serial, armed) in [(4, "1 recording"), (6, "0")] {
        let host = Host::new();
        let saved = (link::tables_path(&host.api()), 5, certified([name(1, 2)]));
        for (folder, serial, table) in
            [saved, (link::unsaved_path(&host.api()), noted_serial, revoked.clone())]
        {
            fs::create_dir_all(&folder).unwrap();
            fs::write(folder.join("depot"), cordon_native::Edition { serial, table }.encode())
                .unwrap();
        }
        assert!(host.start("").ask("armed").starts_with(armed), "{noted_serial}");
    }
}
