//! `cordon run`, its sidecar and runtime/live, between a scripted agent and a scripted server.

mod rig;
mod surroundings;
mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;
use std::time::Instant;

use cordon_native::link::{self, COUNTS_MAX, Outcome, ToAgent, ToSidecar};
use cordon_native::{
    BugName, Class, Fault, Sides, SiteKey, TRANSCRIPT_BYTES_MAX, Table, Tolerated,
};
use rig::{Agent, Host, PATIENCE};

fn name(site: u64, object: u64) -> BugName {
    let [site, object] = [site, object].map(|key| SiteKey::new(key).unwrap());
    BugName { class: Class::Bounds, site, object }
}

fn write(site: u64, object: u64) -> Fault {
    Fault { name: name(site, object), write: true, extent: 100, far: false, sides: Sides::Unknown }
}

fn read(site: u64, object: u64, extent: u64) -> Fault {
    Fault { write: false, extent, ..write(site, object) }
}

fn certified(names: impl IntoIterator<Item = BugName>) -> Table {
    let tolerated = Some(BTreeSet::new());
    Table { certified: names.into_iter().collect(), tolerated, ..Table::default() }
}

#[test]
fn a_fault_is_judged_by_the_first_rule_that_applies() {
    let table = Table {
        revoked: [name(1, 20), name(3, 30)].into(),
        overridden: Some([name(4, 40)].into()),
        tolerated: Some([Tolerated(read(5, 50, 16))].into()),
        ..certified([name(1, 10), name(4, 40), name(6, 0)])
    };
    let host = Host::new();
    let (mut server, mut agent) = host.linked("--detect always", &table);
    assert_eq!(server.ask("armed"), "2 everything recording");
    let far = |fault| Fault { far: true, ..fault };
    let freed = Fault { name: BugName { class: Class::Freed, ..name(1, 10) }, ..write(1, 10) };
    let cases = [
        (read(5, 10, 16), None),
        (read(5, 10, 17), Some(Outcome::Blocked)),
        (write(5, 10), Some(Outcome::Blocked)),
        (write(1, 20), None),
        (write(1, 10), Some(Outcome::Blocked)),
        (write(1, 30), Some(Outcome::Blocked)),
        (read(2, 10, 1), Some(Outcome::Blocked)),
        (far(write(1, 11)), Some(Outcome::Blocked)),
        (far(write(7, 10)), None),
        (write(3, 31), None),
        (write(8, 30), None),
        (write(4, 40), None),
        (write(4, 41), None),
        (read(9, 0, 8), Some(Outcome::ShortRead)),
        (freed, Some(Outcome::StoppedByDetector)),
    ];
    let mut expected = BTreeMap::new();
    for (fault, outcome) in cases {
        let stops = matches!(outcome, Some(Outcome::Blocked | Outcome::StoppedByDetector));
        assert_eq!(server.stops(fault), stops, "{fault:?}");
        outcome.inspect(|&it| *expected.entry((fault.name, it)).or_insert(0) += 1);
    }
    drop(server);

    let (mut counted, mut reported) = (BTreeMap::new(), Vec::new());
    while let Some(message) = agent.receive() {
        if let ToAgent::Report(fault) = message {
            reported.push(fault);
            agent.send(&ToSidecar::Answer { submitted: true });
        } else if let ToAgent::Counts(counts) = message {
            for count in counts {
                *counted.entry((count.fault.name, count.outcome)).or_insert(0) += count.times;
                let is_stopped = count.outcome != Outcome::ShortRead;
                assert_eq!(count.client, is_stopped.then(|| "192.0.2.1:80".parse().unwrap()));
            }
        }
    }
    assert_eq!((counted, reported), (expected, vec![freed]));
}

#[test]
fn a_server_records_nothing_while_its_signatures_are_all_for_code_that_it_lacks() {
    let (absent, present) = (name(1 << 30, 0), name(1, 2));
    for (names, expected) in [(vec![absent], "1"), (vec![absent, present], "2 recording")] {
        let host = Host::new();
        let (mut server, _agent) = host.linked("", &certified(names));
        assert_eq!(server.ask("armed"), expected);
    }
}

#[test]
fn each_stop_names_its_own_client_and_no_other_outcome_names_any() {
    let (host, table) = (Host::new(), certified([name(1, 2)]));
    let (mut server, mut agent) = host.linked("", &table);
    // So many stops at once use up the allowance of rings, so the sidecar finds several together.
    for _ in 0..20 {
        assert!(server.stops(write(1, 2)));
        server.tell("next client");
    }
    agent.publish(&Table { observed: true, ..table }, false);
    while server.stops(write(1, 3)) {}
    assert!(!server.stops(write(1, 2)));
    drop(server);

    let mut counts = Vec::new();
    while let Some(message) = agent.receive() {
        if let ToAgent::Counts(more) = message {
            counts.extend(more.into_iter().filter(|it| it.fault.name == name(1, 2)));
        }
    }
    let named = Vec::from_iter(counts.iter().filter(|it| it.client.is_some()));
    assert!(named.iter().all(|it| it.outcome == Outcome::Blocked && it.times == 1), "{counts:?}");
    assert_eq!(BTreeSet::from_iter(named.iter().map(|it| it.client)).len(), 20);
}

/// Such a sidecar blames a tally's one client for all its counts.
#[test]
fn a_sidecar_of_the_last_release_is_given_a_client_only_while_that_is_certain() {
    let (host, table) = (Host::new(), certified([name(1, 2), name(3, 4)]));
    let (mut server, mut agent) = host.linked("", &table);
    assert!(server.stops(write(1, 2)) && server.stops(write(1, 2)));
    assert_eq!(server.ask("old clients"), "1 ");
    server.tell("next client");
    assert!(server.stops(write(1, 2)) && server.stops(write(1, 2)));
    assert_eq!(server.ask("old clients"), "");
    assert!(server.stops(write(3, 4)));
    assert_eq!(server.ask("old clients"), "2 ");
    agent.publish(&Table { observed: true, ..table }, false);
    while server.stops(write(3, 4)) {}
    assert_eq!(server.ask("old clients"), "");
}

/// The agent counts a server as protected only if it has as many signatures as are in force.
#[test]
fn a_full_table_is_enforced_and_the_agent_hears_how_much_fitted() {
    const ENTRIES_MAX: u64 = 1 << 17;
    let host = Host::new();
    let (mut server, mut agent) = host.linked("", &certified([name(1, 0)]));
    agent.publish(&certified((1..=ENTRIES_MAX + 1).map(|site| name(site, 0))), false);
    assert_eq!(u64::from(agent.armed().signatures), ENTRIES_MAX);
    assert!(server.stops(write(1, 0)) && server.stops(write(ENTRIES_MAX, 0)));
}

#[test]
fn a_server_that_only_observes_stops_nothing() {
    for (observed, switched_off) in [(true, false), (false, true)] {
        let (host, table) =
            (Host::new(), Table { observed, switched_off, ..certified([name(1, 2)]) });
        let (mut server, _agent) = host.linked("--detect always", &table);
        assert!(!server.stops(write(1, 2)) && !server.stops(write(3, 4)));
    }
}

#[test]
fn an_undecided_fault_is_reported_and_held_once() {
    let (host, mut table) = (Host::new(), certified([name(1, 2)]));
    let (mut server, mut agent) = host.linked("", &table);
    // The agent never answers, so the hold runs out. The name's later faults go ahead at once.
    assert!((0..1000).all(|_| !server.stops(write(3, 4))));
    assert_eq!(agent.report(), (write(3, 4), b"recent input".into()));
    table.certified.insert(name(3, 4));
    agent.publish(&table, false);
    assert_eq!(agent.armed().signatures, 2);
    assert!(server.stops(write(3, 4)));
}

#[test]
fn a_request_with_many_names_is_not_held_for_each() {
    let host = Host::new();
    let (mut server, _agent) = host.linked("", &certified([name(1, 2)]));
    let began = Instant::now();
    assert!((10..2000).all(|site| !server.stops(write(site, 0)) && began.elapsed() < PATIENCE));
}

#[test]
fn a_hold_that_still_lasts_leaves_less_time_for_the_next() {
    let host = Host::new();
    let (mut server, _agent) = host.linked("", &certified([name(1, 2)]));
    assert_eq!(server.ask("outwait judge 1 3 4 1 100 0"), "spent");
}

#[test]
fn a_signature_that_comes_during_the_hold_stops_the_fault() {
    let (host, mut table) = (Host::new(), certified([name(1, 2)]));
    let (mut server, mut agent) = host.linked("", &table);
    // A busy machine may let any one hold run out, but not all of them.
    let stopped = (10..30).filter(|&site| {
        server.trip(write(site, 0));
        assert_eq!(agent.report().0, write(site, 0));
        table.certified.insert(name(site, 0));
        agent.publish(&table, false);
        agent.send(&ToSidecar::Answer { submitted: true });
        server.line() == "stop"
    });
    assert!(stopped.count() > 0);
}

#[test]
fn a_worker_with_nothing_left_meets_an_agent_that_starts_later_and_its_successor() {
    let host = Host::new();
    let mut server = host.start("");
    assert_eq!(server.ask("armed"), "0");
    server.ask("exec");
    server.ask("worker");
    let mut agent = Agent::accept(&host.listen());
    agent.publish(&certified([name(1, 2)]), true);
    assert_eq!(agent.armed().pid, server.child.id());
    assert_eq!(server.ask("armed"), "1 everything recording");
    assert!(server.stops(write(3, 4)));
    assert_eq!(agent.report().0, write(3, 4));

    // The next agent has lost its folder and its disk, and is sent the unanswered report.
    let listener = host.listen();
    drop(agent);
    assert!(server.stops(write(1, 2)));
    let mut agent = Agent::accept(&listener);
    agent.publish(&Table { provisional: true, ..Table::default() }, false);
    assert_eq!(agent.armed().signatures, 1);
    assert_eq!(agent.report().0, write(3, 4));
    assert!(server.stops(write(1, 2)));
    agent.send(&ToSidecar::Answer { submitted: false });

    agent.publish(&Table { revoked: [name(1, 2)].into(), ..certified([]) }, false);
    assert_eq!(agent.armed().signatures, 0);
    assert_eq!(server.ask("armed"), "0");
    // An agent with an old disk does not bring the revoked signature back.
    agent.publish(&Table { provisional: true, ..certified([name(1, 2), name(5, 6)]) }, false);
    assert_eq!(agent.armed().signatures, 1);
    assert!(!server.stops(write(1, 2)) && server.stops(write(5, 6)));
}

#[test]
fn a_server_starts_with_the_saved_table_if_the_agent_is_dead_or_stuck() {
    for is_stuck in [false, true] {
        let host = Host::new();
        let _listener = Some(host.listen()).filter(|_| is_stuck);
        let (folder, bytes) = (link::tables_path(&host.api()), certified([name(1, 2)]).encode());
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("depot"), &bytes).unwrap();
        let mut server = host.start("");
        assert!(server.stops(write(1, 2)));
        assert!(!server.stops(write(3, 4)));

        fs::write(folder.join("depot"), &bytes[..bytes.len() - 1]).unwrap();
        assert_eq!(host.start("--detect always").ask("armed"), "0");
    }
}

#[test]
fn a_server_waits_for_an_agent_that_is_catching_up() {
    let host = Host::new();
    let listener = host.listen();
    std::thread::scope(|scope| {
        let starting = scope.spawn(|| host.start(""));
        let mut agent = Agent::accept(&listener);
        agent.publish(&Table { provisional: true, ..certified([]) }, false);
        agent.publish(&certified([name(1, 2)]), false);
        // The sidecar sends its first count just before it lets the server start.
        assert_eq!(agent.armed().signatures, 1);
        assert!(starting.join().unwrap().stops(write(1, 2)));
    });
}

#[test]
fn a_daemon_is_followed_and_the_sidecar_ends_with_it() {
    let host = Host::new();
    let (mut server, mut agent) = host.linked("", &certified([]));
    let (daemon, input) = (server.ask("daemon"), server.child.stdin.take());
    server.child.wait().unwrap();
    assert_eq!(agent.armed().pid.to_string(), daemon);
    drop(input);
    assert_eq!(std::iter::from_fn(|| agent.receive()).last(), Some(ToAgent::Ended));
}

#[test]
fn a_server_never_arms_half_of_one_table_and_half_of_another() {
    let table = |length| certified((1..=length).map(|site| name(site, length)));
    let (host, tables) = (Host::new(), [3000, 4000, 5000].map(table));
    let (mut server, mut agent) = host.linked("", &tables[0]);
    server.tell("follow");
    tables.iter().cycle().take(600).for_each(|table| agent.publish(table, false));
    agent.publish(&table(1), false);
    assert_eq!(server.line(), "whole");
}

#[test]
fn a_server_that_is_taken_over_cannot_change_its_table_or_send_more_than_the_limits() {
    let host = Host::new();
    let (mut server, mut agent) = host.linked("", &certified([name(1, 2)]));
    assert_eq!(server.ask("tamper"), "refused");
    assert_eq!(server.ask("scribble"), "done");
    let (_, transcript) = agent.report();
    assert_eq!(transcript.len(), TRANSCRIPT_BYTES_MAX);
    agent.send(&ToSidecar::Answer { submitted: false });
    assert_eq!(agent.counts().len(), COUNTS_MAX);
    agent.publish(&certified([name(1, 2), name(3, 4)]), false);
    assert_eq!(agent.armed().signatures, 2);
}

#[test]
fn what_is_stopped_while_the_agent_is_stuck_is_told_to_the_next_one() {
    let host = Host::new();
    let (mut server, mut stuck) = host.linked("", &certified([name(1, 2)]));
    let (listener, table) = (host.listen(), certified([name(1, 2), name(3, 4)]));
    stuck.publish(&table, false);
    // The rest of the sidecar's answer stays unread.
    std::io::Read::read_exact(&mut stuck.0, &mut [0]).unwrap();
    assert!((0..20).all(|_| server.stops(write(1, 2))));
    drop(stuck);

    let mut agent = Agent::accept(&listener);
    agent.publish(&table, false);
    assert_eq!(agent.counts()[0].times, 20);
}

#[test]
fn counts_are_told_again_only_if_the_last_agent_did_not_read_them() {
    let (host, table) = (Host::new(), certified([name(1, 2), name(3, 4)]));
    let (mut server, mut stuck) = host.linked("", &table);
    let listener = host.listen();
    let restart = |agent| {
        drop::<Agent>(agent);
        let mut next = Agent::accept(&listener);
        next.publish(&table, false);
        next
    };
    assert!(server.stops(write(1, 2)));
    stuck.stick_in_counts();
    let mut agent = restart(stuck);
    assert_eq!(agent.counts()[0].fault, write(1, 2));

    // This one has read its counts, and dies in a later message.
    agent.publish(&certified([name(3, 4)]), false);
    std::io::Read::read_exact(&mut agent.0, &mut [0]).unwrap();
    let mut agent = restart(agent);
    assert!(server.stops(write(3, 4)));
    assert_eq!(agent.counts()[0].fault, write(3, 4));
}

#[test]
fn run_becomes_only_a_program_that_it_can_protect_if_told_so() {
    assert_eq!(Host::new().start("").child.wait().unwrap().code(), Some(42));
    for (program, error) in [("true", "not built with `cordon cc`"), ("./none", "cannot find")] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_cordon"));
        command.args(["run", "depot", "--api", "x", "--protected-only", "--", program]);
        let output = command.output().unwrap();
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains(error), "{output:?}");
    }
    let mut command = Command::new(env!("CARGO_BIN_EXE_cordon"));
    command.args(["run", "depot", "--api", "x", "--", "sh", "-c", "echo $$; exit 7"]);
    let stock = command.stdout(std::process::Stdio::piped()).spawn().unwrap();
    let (pid, output) = (stock.id(), stock.wait_with_output().unwrap());
    assert_eq!((output.status.code(), output.stdout), (Some(7), format!("{pid}\n").into()));
}

#[test]
fn a_sidecar_and_its_standby_share_no_command_line_group_or_session() {
    let host = Host::new();
    let _server = host.start("");
    for _ in 0..3 {
        for (id, name) in host.pair() {
            let read = |file| std::fs::read_to_string(format!("/proc/{id}/{file}")).unwrap();
            if name == "table-standby" {
                assert_eq!(read("cmdline").trim_end_matches('\0'), name);
                assert_eq!(Vec::from_iter(read("stat").split(' '))[4..6], [&id, &id]);
            } else {
                assert!(read("cmdline").ends_with("\0depot\0"));
            }
        }
        host.kill("cordon-sidecar");
    }
}

#[test]
fn a_killed_sidecar_is_replaced_and_so_is_a_killed_standby() {
    let (host, mut table) = (Host::new(), certified([name(1, 2)]));
    let (mut server, mut agent) = host.linked("", &table);
    server.ask("worker");
    let listener = host.listen();
    for site in 2..8 {
        let (old, new) = (write(site - 1, 2 * site - 2), write(site, 2 * site));
        assert!(server.stops(old));
        let counts = agent.counts();
        assert_eq!((counts.len(), counts[0].fault), (1, old), "no fault is counted twice");
        if site % 2 == 0 {
            host.kill("table-standby");
        }
        host.kill("cordon-sidecar");
        while agent.receive().is_some() {}

        // The successor knows the last table, which an agent that has lost its disk does not.
        agent = Agent::accept(&listener);
        agent.publish(&Table { provisional: true, ..Table::default() }, false);
        let armed = agent.armed();
        assert_eq!((armed.pid, armed.signatures), (server.child.id(), 1));

        table.revoked.append(&mut table.certified);
        agent.publish(&table, false);
        assert_eq!(agent.armed().signatures, 0);
        assert!(!server.stops(old));
        table.certified.insert(new.name);
        agent.publish(&table, false);
        assert_eq!(agent.armed().signatures, 1);
    }
    drop(server);
    assert_eq!(std::iter::from_fn(|| agent.receive()).last(), Some(ToAgent::Ended));
    host.wait_for_processes(BTreeMap::is_empty);
}

#[test]
fn a_server_that_executes_itself_stays_protected_and_no_other_program_gets_its_mailbox() {
    let host = Host::new();
    let cordon = |line: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_cordon"));
        command.env("PATH", format!("{}:{}", host.0.path().display(), env!("PATH")));
        let output = command.args(line.split(' ')).current_dir(&host.0).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    fs::write(host.0.path().join("restarter.c"), include_str!("restarter.c")).unwrap();
    cordon("cc -D_GNU_SOURCE restarter.c -o restarter");
    let run = |rest: &str| cordon(&format!("run depot --api api.sock -- ./restarter {rest}"));
    for closing in ["none", "close", "fcntl", "closefrom", "close_range"] {
        let by_path = ["execv", "execve", "execle", "fexecve", "posix_spawn"];
        let by_name = ["execvp restarter", "execlp restarter"].map(String::from);
        for starting in by_path.map(|it| format!("{it} ./restarter")).into_iter().chain(by_name) {
            assert_eq!(
                run(&format!("{closing} {starting} -")),
                "protected\n",
                "{closing} {starting}"
            );
        }
    }
    assert!(!run("none execvp ls -l /proc/self/fd").contains("cordon-mailbox"));
}

#[test]
fn a_report_does_not_wait_behind_a_long_search() {
    let (host, table) = (Host::new(), certified([]));
    let (mut server, mut agent) = host.linked("--detect always", &table);
    for site in [1, 3, 5] {
        assert!(server.stops(write(site, 2)));
        assert_eq!(agent.report().0, write(site, 2));
        agent.send(&ToSidecar::Searching);
    }
    for site in [3, 1, 5] {
        agent.send(&ToSidecar::Searched { name: name(site, 2), submitted: site == 1 });
    }
    drop(server);
    let rest = Vec::from_iter(std::iter::from_fn(|| agent.receive()));
    assert!(!rest.iter().any(|it| matches!(it, ToAgent::Report(_))));
    assert_eq!(rest.last(), Some(&ToAgent::Ended), "every report has been closed");
}

/// The first report's search may be long and futile, and the second attack may need none.
#[test]
fn a_fault_is_reported_again_while_its_first_report_is_searched() {
    let (host, table) = (Host::new(), certified([]));
    let (mut server, mut agent) = host.linked("--detect always", &table);
    assert!(server.stops(write(1, 2)));
    assert_eq!(agent.report().0, write(1, 2));
    agent.send(&ToSidecar::Searching);
    std::thread::scope(|scope| {
        let second = scope.spawn(|| agent.report().0);
        while !second.is_finished() {
            assert!(server.stops(write(1, 2)));
        }
        assert_eq!(second.join().unwrap(), write(1, 2));
    });
}

#[test]
fn thirty_faults_that_come_before_any_answer_are_all_reported() {
    let (host, table) = (Host::new(), certified([]));
    let (mut server, mut agent) = host.linked("--detect always", &table);
    let faults = Vec::from_iter((1..=30).map(|site| write(site, 2)));
    assert!(faults.iter().all(|&fault| server.stops(fault)));
    let mut reported = Vec::new();
    for _ in &faults {
        reported.push(agent.report().0);
        agent.send(&ToSidecar::Answer { submitted: true });
    }
    reported.sort_by_key(|it| it.name.site.get());
    assert_eq!(reported, faults);
}

#[test]
fn a_detector_leaves_a_crash_to_the_programs_handler_unless_it_is_confirmed() {
    let (host, table) = (Host::new(), certified([name(3, 4)]));
    let (mut server, mut agent) = host.linked("--detect always", &table);
    server.ask("handler");
    assert!(server.stops(write(3, 4)) && !server.stops(write(1, 2)));
    assert_eq!(agent.report().0, write(1, 2));
    agent.send(&ToSidecar::Answer { submitted: false });
}

#[test]
fn a_sidecar_that_is_killed_together_with_its_standby_is_replaced() {
    let (host, mut table) = (Host::new(), certified([name(1, 2)]));
    let (mut server, mut agent) = host.linked("", &table);
    let listener = host.listen();
    for site in 2..4 {
        let (old, new) = (write(site - 1, 2 * site - 2), write(site, 2 * site));
        host.kill_both();
        while agent.receive().is_some() {}
        assert!(server.stops(old), "it keeps its signatures while the agent is stuck");

        drop(listener.accept());
        agent = Agent::accept(&listener);
        agent.publish(&Table { provisional: true, ..Table::default() }, false);
        let armed = agent.armed();
        assert_eq!((armed.pid, armed.signatures), (server.child.id(), 1));
        assert_eq!(agent.counts()[0].fault, old);
        table.revoked.append(&mut table.certified);
        agent.publish(&table, false);
        assert_eq!(agent.armed().signatures, 0);
        assert!(!server.stops(old));

        table.certified.insert(new.name);
        agent.publish(&table, false);
        assert_eq!(agent.armed().signatures, 1);
        server.ask("exec");
        assert_eq!([server.ask("armed"), server.ask("tamper")], ["1 recording", "refused"]);
    }
    drop(server);
    assert_eq!(std::iter::from_fn(|| agent.receive()).last(), Some(ToAgent::Ended));
    host.wait_for_processes(BTreeMap::is_empty);
}

/// `journal/bugs/killed-sidecar.md` says why nothing can link such a process again.
#[test]
fn a_server_that_may_start_no_process_keeps_its_signatures_without_a_sidecar() {
    let host = Host::new();
    let (mut server, mut agent) = host.linked("", &certified([name(1, 2)]));
    assert_eq!(server.ask("confine"), "done");
    host.kill_both();
    while let Some(message) = agent.receive() {
        assert_ne!(message, ToAgent::Ended, "the agent must take the link for lost");
    }
    assert!(server.stops(write(1, 2)) && !server.stops(write(3, 4)));
}

mod known_bugs {
    use super::*;

    /// Trips a new name, and returns whether it is stopped. The agent submits its report in any case.
    fn is_stopped(server: &mut rig::Server, agent: &mut Agent, site: u64, is_signed: bool) -> bool {
        server.trip(write(site, 0));
        assert_eq!(agent.report().0, write(site, 0));
        if is_signed {
            agent.publish(&certified([name(site, 0)]), false);
        }
        agent.send(&ToSidecar::Answer { submitted: true });
        server.line() == "stop"
    }

    #[test]
    #[should_panic(expected = "clients-381: the counts died with the agent")]
    fn an_ended_servers_counts_outlive_an_agent_that_stuck_just_before() {
        let (host, table) = (Host::new(), certified([name(1, 2), name(3, 4)]));
        let (mut server, mut stuck) = host.linked("", &table);
        assert!(server.stops(write(1, 2)));
        stuck.stick_in_counts();
        drop(server);
        host.wait_for_processes(|all| all.is_empty());
        drop(stuck);

        let (mut server, mut agent) = host.linked("", &table);
        assert!(server.stops(write(3, 4)));
        let is_kept = agent.counts()[0].fault == write(1, 2);
        assert!(is_kept, "clients-381: the counts died with the agent");
    }

    #[test]
    #[should_panic(expected = "K10: the fault goes ahead with no wait")]
    fn a_fault_waits_for_its_signature_after_unconfirmed_ones() {
        let host = Host::new();
        let (mut server, mut agent) = host.linked("", &certified([name(1, 2)]));
        let mut trip = |site, is_signed| is_stopped(&mut server, &mut agent, site, is_signed);
        // A busy machine may decide any one of these, but not all of them.
        assert!((10..30).any(|site| trip(site, true)));
        let is_each_stopped = (30..50).all(|site| {
            assert!(!trip(site + 100, false));
            trip(site, true)
        });
        assert!(is_each_stopped, "K10: the fault goes ahead with no wait");
    }

    #[test]
    #[should_panic(expected = "K21: a short read is never reported")]
    fn a_detector_reports_a_read_of_8_bytes_past_an_object() {
        let is_reported = |extent| {
            let host = Host::new();
            let (mut server, mut agent) = host.linked("--detect always", &certified([]));
            server.trip(read(3, 4, extent));
            server.trip(write(5, 6));
            let first = agent.report().0;
            agent.send(&ToSidecar::Answer { submitted: false });
            first == read(3, 4, extent)
        };
        assert!(is_reported(9));
        assert!(is_reported(8), "K21: a short read is never reported");
    }

    #[test]
    #[should_panic(expected = "sidecar-2: nothing links the server to its agent again")]
    fn a_server_that_may_start_no_process_gets_a_new_sidecar() {
        let host = Host::new();
        let (mut server, _agent) = host.linked("", &certified([name(1, 2)]));
        assert_eq!(server.ask("confine"), "done");
        host.kill_both();
        assert!(server.stops(write(1, 2)), "it keeps the signatures that it had");
        let is_replaced = !host.wait_for_processes(|_| true).is_empty();
        assert!(is_replaced, "sidecar-2: nothing links the server to its agent again");
    }
}
