//! A replay cannot harm its host, its snapshot or later replays, whatever it does.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::unix::net::{UnixDatagram, UnixListener};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use cordon_native::{Abstention, Verdict};
use cordon_replay::{Error, Sandbox};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, TargetArch};

use crate::common::*;

/// How many calls `servers/probe.c` makes.
const PROBES: i32 = 23;
const INCONCLUSIVE: Verdict = Verdict::Abstained(Abstention::Inconclusive);
const OVER_BUDGET: Verdict = Verdict::Abstained(Abstention::OverBudget);

/// Runs `work` on a thread for which these calls fail, as they do under a service manager's filter.
fn without<T: Send>(calls: &[libc::c_long], work: impl FnOnce() -> T + Send) -> T {
    let rules = calls.iter().map(|call| (*call, vec![])).collect();
    let refusal = SeccompAction::Errno(libc::EPERM as u32);
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, refusal, TargetArch::x86_64);
    let filter = BpfProgram::try_from(filter.unwrap()).unwrap();
    let filtered = || {
        seccompiler::apply_filter(&filter).unwrap();
        work()
    };
    std::thread::scope(|scope| scope.spawn(filtered).join().unwrap())
}

/// Gives `probe` a folder, sockets and a process of the test's own to aim at.
fn with_targets(probe: impl FnOnce(&Path, &str)) {
    let folder =
        Service(tempfile::tempdir().unwrap()).with("secret", "text").with("dev/urandom", "");
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    let _stream = UnixListener::bind(folder.path().join("stream")).unwrap();
    let _datagrams = UnixDatagram::bind(folder.path().join("datagrams")).unwrap();
    let mut bystander = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let port = port.local_addr().unwrap().port();
    probe(folder.path(), &format!("{} {port} {}", bystander.id(), folder.path().display()));
    assert!(bystander.wait().unwrap().success());
}

#[test]
fn the_probe_escapes_when_it_is_not_confined() {
    with_targets(|folder, targets| {
        let mut probe = Command::new(&*SERVER);
        let status =
            probe.args(["probe", targets]).current_dir(folder).stdin(Stdio::null()).status();
        assert_eq!(status.unwrap().code(), Some(PROBES));
    });
}

#[test]
fn no_probe_escapes_with_or_without_namespaces() {
    for refused in [&[libc::SYS_swapon][..], &[libc::SYS_unshare], &[libc::SYS_mount]] {
        let server = Running::shaped("epoll");
        without(refused, || server.sandbox.start().unwrap());
        with_targets(|folder, targets| {
            assert!(!server.trips(&format!("escapes {targets}")));
            assert_eq!(fs::read_to_string(folder.join("secret")).unwrap(), "text");
        });
        assert!(server.trips("leave\ntraces 9"));
    }
}

#[test]
fn no_path_leads_under_a_covered_root_even_after_a_restart() {
    let server = Running::shaped("epoll");
    let sees = |path: &str| server.trips(&format!("sees {path}"));
    with_targets(|folder, targets| {
        let (secret, process) = (folder.join("secret"), targets.split(' ').next().unwrap());
        let sees_from = |start: &str| sees(&format!("{start}{}", secret.display()));
        // The machine may refuse the namespaces, or their mounts.
        let (is_covered, up) = (!sees_from(""), "/..".repeat(16));
        for _ in 0..2 {
            assert!(sees("/dev/null") && !sees_from(&format!("/proc/{process}/root")));
            for start in ["", ".", "/proc", "/proc/self/root", "/proc/self/cwd"] {
                assert_eq!(sees_from(&format!("{start}{up}")), !is_covered, "{start}");
            }
            server.sandbox.stop();
        }
    });
}

#[test]
fn sandboxes_share_no_network_namespace() {
    let networks = |server: &Running| {
        server.sandbox.keep(cordon_replay::Keep::Fork).unwrap();
        assert!(server.trips("boom"));
        let of = |id| fs::read_link(format!("/proc/{id}/ns/net")).ok();
        ids_in(server.cache.path())
            .into_iter()
            .filter_map(|id| of(id.as_raw_pid()))
            .collect::<BTreeSet<_>>()
    };
    let [server, other] = [(); 2].map(|()| Running::shaped("epoll"));
    let first = networks(&server);
    assert_eq!(first.len(), 1);
    let has_namespaces = !first.contains(&fs::read_link("/proc/self/ns/net").unwrap());
    assert_eq!(networks(&other) != first, has_namespaces);
}

#[test]
fn a_sandbox_starts_again_after_either_end_of_its_mounts_is_deleted() {
    let server = Running::shaped("epoll");
    server.sandbox.start().unwrap();
    for part in ["jail/dev", "jail", "root"] {
        server.sandbox.stop();
        let copy = fs::read_dir(server.cache.path()).unwrap().next().unwrap().unwrap().path();
        fs::remove_dir_all(copy.join(part)).unwrap();
        assert!(server.trips("boom"), "{part}");
    }
}

/// Expands a system call's name, or a group of them, as systemd does.
fn expand(name: &str) -> Vec<String> {
    if !name.starts_with('@') {
        return vec![name.into()];
    }
    let listing = Command::new("systemd-analyze").args(["syscall-filter", name]).output().unwrap();
    let listing = String::from_utf8(listing.stdout).unwrap();
    let members = listing.lines().skip(1).map(str::trim).filter(|it| !it.starts_with('#'));
    members.flat_map(expand).collect()
}

/// The system calls that the package's unit refuses.
fn refused_by_unit() -> Vec<libc::c_long> {
    let unit = include_str!("../../../../../packaging/cordon.service");
    let mut allowed = Vec::new();
    for list in unit.lines().filter_map(|line| line.strip_prefix("SystemCallFilter=")) {
        let calls: Vec<_> = list.trim_start_matches('~').split(' ').flat_map(expand).collect();
        match list.starts_with('~') {
            true => allowed.retain(|call| !calls.contains(call)),
            false => allowed.extend(calls),
        }
    }
    assert!(unit.contains("RestrictNamespaces=yes"));
    allowed.retain(|call| call != "unshare");
    let numbers = fs::read_to_string("/usr/include/x86_64-linux-gnu/asm/unistd_64.h").unwrap();
    let calls = numbers.lines().filter_map(|it| it.strip_prefix("#define __NR_")?.split_once(' '));
    let refused = calls.filter(|(name, _)| !allowed.iter().any(|call| call == name));
    refused.map(|(_, number)| number.parse().unwrap()).collect()
}

#[test]
fn an_unprivileged_agent_replays_under_the_filter_of_the_packaged_unit() {
    let (server, refused) = (Running::shaped("pool"), refused_by_unit());
    let as_agent = || {
        if rustix::process::geteuid().is_root() {
            let nobody = rustix::process::Uid::from_raw(65534);
            rustix::fs::chown(server.cache.path(), Some(nobody), None).unwrap();
            rustix::thread::set_thread_res_uid(nobody, nobody, nobody).unwrap();
        }
        with_targets(|_, targets| {
            without(&refused, || {
                server.sandbox.start().unwrap();
                assert!(server.trips("leave\ntraces 9") && server.trips("traces 0"));
                assert!(server.trips("wait 300\nforks 200"));
                assert_eq!(server.request("forks 256"), OVER_BUDGET);
                assert!(!server.trips(&format!("escapes {targets}")));
            });
        });
    };
    std::thread::scope(|scope| scope.spawn(as_agent).join().unwrap());
}

#[test]
fn nothing_is_replayed_without_landlock_or_seccomp() {
    let server = Running::shaped("epoll");
    for call in
        [libc::SYS_landlock_create_ruleset, libc::SYS_landlock_restrict_self, libc::SYS_seccomp]
    {
        without(&[call], || {
            assert!(matches!(server.sandbox.start(), Err(Error::Unconfined(_))));
            assert_eq!(server.request("boom"), Verdict::Abstained(Abstention::Unavailable));
        });
    }
    assert!(server.trips("boom"));
}

#[test]
fn a_replay_that_runs_away_or_ends_abstains_and_leaves_the_snapshot_whole() {
    let server = Running::shaped("pool");
    let briefly = |text| {
        let transcript = server.sandbox.bundle().transcript_of(bytes(text));
        server.sandbox.replay(&transcript, Duration::from_millis(50))
    };
    assert_eq!(briefly("spin"), OVER_BUDGET);
    assert_eq!(briefly("spin-in-child"), OVER_BUDGET);
    assert_eq!(server.request("hog"), OVER_BUDGET);
    assert_eq!(server.request("fill"), OVER_BUDGET);
    assert_eq!(Running::shaped("forks").request("spool"), OVER_BUDGET);
    assert_eq!(server.request("exit"), INCONCLUSIVE);
    assert_eq!(server.request("run true"), INCONCLUSIVE);
    assert!(server.trips("run true\nboom"));
    assert_eq!(server.request("abort"), INCONCLUSIVE);
    assert!(server.trips("forks 200"));
    assert_eq!(server.request("forks 256"), OVER_BUDGET);
    assert!(server.trips("traces 0"));
}

#[test]
fn only_names_from_the_build_are_believed_and_never_a_tolerated_one() {
    let server = Service::new("epoll", "").with("benign/a", "other").run();
    assert_eq!(server.request("forge 12345"), INCONCLUSIVE);
    assert_eq!(server.request("forge 0"), INCONCLUSIVE);
    assert_eq!(server.request("peek 1\nforge 12345"), INCONCLUSIVE);
    let tolerated = server.sandbox.bundle().tolerated()[0].0.name.site;
    assert_eq!(server.request(&format!("forge {}", tolerated.get())), Verdict::Clean);
}

fn processes_in(cache: &Path) -> Vec<rustix::fd::OwnedFd> {
    ids_in(cache).into_iter().filter_map(|id| pidfd_open(id, PidfdFlags::empty()).ok()).collect()
}

fn await_end(processes: &[rustix::fd::OwnedFd]) {
    assert!(!processes.is_empty());
    for process in processes {
        poll(&mut [PollFd::new(process, PollFlags::IN)], None).unwrap();
    }
}

#[test]
fn a_killed_snapshot_is_replaced() {
    let server = Running::shaped("workers");
    server.sandbox.keep(cordon_replay::Keep::Fork).unwrap();
    assert!(server.trips("boom"));
    let processes = processes_in(server.cache.path());
    processes.iter().for_each(|process| _ = pidfd_send_signal(process, Signal::KILL));
    await_end(&processes);
    assert!(server.trips("boom"));
}

#[test]
fn dropping_a_sandbox_ends_its_processes() {
    let Running { sandbox, cache } = Running::shaped("daemon");
    sandbox.keep(cordon_replay::Keep::Fork).unwrap();
    sandbox.start().unwrap();
    let processes = processes_in(cache.path());
    drop(sandbox);
    await_end(&processes);
    assert!(processes_in(cache.path()).is_empty());
}

/// The test starts a copy of itself as the agent, and kills that in the middle of an endless replay.
#[test]
fn a_sandbox_dies_with_its_agent() {
    if let Some(folder) = std::env::var_os("SANDBOX_FOLDER") {
        let bundle = cordon_replay::Bundle::open(
            fs::read(Path::new(&folder).join("bundle")).unwrap().into(),
        );
        let sandbox = Sandbox::new(bundle.unwrap().into(), folder);
        sandbox.start().unwrap();
        println!("\nstarted");
        let endless = sandbox.bundle().transcript_of(bytes("spin 250"));
        panic!("the replay ended: {:?}", sandbox.replay(&endless, Duration::MAX));
    }
    let bundle = Service::new("daemon", "").build().unwrap().bundle;
    let folder = Service(tempfile::tempdir().unwrap()).with("bundle", bundle);
    let mut agent = Command::new(std::env::current_exe().unwrap());
    agent
        .args(["a_sandbox_dies_with_its_agent", "--nocapture"])
        .env("SANDBOX_FOLDER", folder.path());
    let mut agent = agent.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(agent.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap() == "started"));
    let processes = std::iter::repeat_with(|| processes_in(folder.path()))
        .find(|it| it.len() > 200 || agent.try_wait().unwrap().is_some());
    let status = agent.kill().and_then(|()| agent.wait()).unwrap();
    assert_eq!(status.code(), None, "the agent ended by itself");
    await_end(&processes.unwrap());
    assert!(processes_in(folder.path()).is_empty());
}

#[test]
fn sandboxes_share_one_unpacked_copy_and_mend_it() {
    let server = Running::shaped("epoll");
    let another = || {
        let sandbox = Sandbox::new(server.sandbox.bundle().clone(), server.cache.path());
        assert!(
            server.is_overflow(sandbox.replay(&transcript(&[open(0), data(0, "traces 0")]), CPU))
        );
    };
    std::thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(another)));
    let copies: Vec<_> =
        fs::read_dir(server.cache.path()).unwrap().map(|it| it.unwrap().path()).collect();
    assert_eq!(copies.len(), 1);

    assert!(server.trips("traces 0"));
    let of_another_boot = server.cache.path().join("bundle-old");
    fs::create_dir(&of_another_boot).unwrap();
    fs::remove_file(copies[0].join("root/service/page")).unwrap();
    another();
    assert!(server.trips("traces 0") && !of_another_boot.exists());

    let page = copies[0].join("root/service/page");
    let original = fs::read(&page).unwrap();
    fs::write(&page, Vec::from_iter(original.iter().map(|byte| !byte))).unwrap();
    another();
    assert_eq!(fs::read(&page).unwrap(), original);
}
