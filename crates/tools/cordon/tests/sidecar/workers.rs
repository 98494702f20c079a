//! What the programs that a server starts inherit of its table and its mailbox.

use std::os::unix::fs::PermissionsExt;

use super::*;

fn cordon(host: &Host, line: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cordon"));
    let output = command.args(line.split(' ')).current_dir(&host.0).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn host_with_master() -> Host {
    let host = Host::new();
    let folder = host.0.path();
    fs::set_permissions(folder, fs::Permissions::from_mode(0o755)).unwrap();
    fs::write(folder.join("master.c"), include_str!("master.c")).unwrap();
    cordon(&host, "cc -D_GNU_SOURCE master.c -o master");
    fs::hard_link(folder.join("master"), folder.join("other-name")).unwrap();
    host
}

/// Returns a function that runs the master with these arguments.
fn master() -> impl Fn(&str) -> String {
    let host = host_with_master();
    move |arguments| cordon(&host, &format!("run depot --api api.sock -- ./master {arguments}"))
}

#[test]
fn a_worker_is_armed_however_it_is_started() {
    let run = master();
    for way in ["closefrom", "close_range", "path", "execveat"] {
        assert_eq!(run(&format!("{way} as-nobody")), "table mailbox\n", "{way}");
    }
    assert_eq!(run("shell"), "table mailbox\n");
    assert!(run("shell as-nobody").starts_with("table"));
}

#[test]
fn threads_that_spawn_at_once_pass_the_mailbox_to_every_worker_and_to_nothing_else() {
    assert_eq!(master()("race as-nobody"), "table mailbox\n".repeat(200));
}

#[test]
fn a_server_that_restarts_through_a_shell_keeps_its_sidecar() {
    let host = Host::new();
    let (mut server, mut agent) = host.linked("", &certified([name(1, 2)]));
    server.tell("shell");
    assert_eq!(agent.armed().signatures, 0, "a shell enforces nothing");
    agent.publish(&certified([name(1, 2), name(3, 4)]), false);
    assert_eq!(server.ask("go on"), server.child.id().to_string());
    while agent.armed().signatures < 2 {}
    assert!(server.stops(write(3, 4)));
    assert_eq!(agent.counts()[0].fault, write(3, 4));
}

#[test]
fn a_daemon_that_restarts_through_a_shell_and_confines_itself_keeps_its_sidecar() {
    let host = Host::new();
    let (mut server, mut agent) = host.linked("", &certified([name(1, 2)]));
    let (daemon, input) = (server.ask("detach"), server.child.stdin.take());
    server.child.wait().unwrap();
    server.child.stdin = input;
    assert_eq!(agent.armed().pid.to_string(), daemon);
    server.tell("shell");
    assert_eq!(agent.armed().signatures, 0, "a shell enforces nothing");
    assert_eq!(server.ask("go on"), daemon);
    assert_eq!(server.ask("confine"), "done");
    agent.publish(&certified([name(1, 2), name(3, 4)]), false);
    while agent.armed().signatures < 2 {}
    assert!(server.stops(write(3, 4)));
    server.child.stdin = None;
    while agent.receive().is_some() {}
    host.wait_for_processes(BTreeMap::is_empty);
}

#[test]
fn a_job_that_outlives_its_server_does_not_become_one() {
    let host = Host::new();
    let (mut server, mut agent) = host.linked("", &certified([name(1, 2)]));
    server.ask("job");
    server.child.kill().unwrap();
    while agent.receive().is_some() {}
    host.wait_for_processes(BTreeMap::is_empty);
    assert_eq!(server.ask("armed"), "1 recording");
    assert!(host.wait_for_processes(|_| true).is_empty());
}

#[test]
fn a_daemon_is_not_taken_for_its_older_helper() {
    let host = Host::new();
    let (mut server, mut agent) = host.linked("", &certified([]));
    server.tell("helper");
    let (daemon, _input) = (server.ask("daemon"), server.child.stdin.take());
    server.child.wait().unwrap();
    assert_eq!(agent.armed().pid.to_string(), daemon);
}

#[test]
fn a_worker_is_armed_behind_a_wrapper_that_closes_its_descriptors() {
    let run = master();
    assert_eq!(run("shell"), "table mailbox\n");
    assert_eq!(run("wrapper"), "table mailbox\n");
}

#[test]
fn a_server_does_not_count_as_armed_while_a_worker_has_no_table() {
    let host = host_with_master();
    let script = r#"exec "$1" run depot --api run/api.sock -- ./master lasting as-nobody"#;
    let mut server = host.start_under(script, "");
    let mut agent = Agent::accept(&host.listen());
    agent.publish(&certified([name(1, 2)]), false);
    while agent.armed().signatures != 1 {}
    // Each of these starts the worker, or ends it.
    for signatures in [0, 1] {
        server.tell("");
        assert_eq!(agent.armed().signatures, signatures);
    }
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "cc-8: the worker has no table")]
    fn another_users_worker_is_armed_behind_a_wrapper_that_closes_its_descriptors() {
        let run = master();
        assert!(run("shell as-nobody").starts_with("table"));
        assert!(run("wrapper as-nobody").starts_with("table"), "cc-8: the worker has no table");
    }
}
