//! Servers of every usual shape replay, and see the world that their transcript describes.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use cordon_native::{Abstention, Clock, Event, Transcript, Verdict};

use crate::common::*;

/// Each name is a shape in `servers/main.c`.
macro_rules! shapes {
    ($($shape:ident),*) => {$(
        #[test]
        fn $shape() {
            judges_requests_and_forgets_them(stringify!($shape));
        }
    )*};
}

shapes!(
    blocking, epoll, poll, busy, select, threads, pool, workers, forks, daemon, datagrams, tls,
    helper
);

fn judges_requests_and_forgets_them(shape: &str) {
    let server = Running::shaped(shape);
    for _ in 0..5 {
        assert!(!server.trips("hello"));
        assert!(server.trips("arm\nfire"));
        assert!(!server.trips("fire"));
        assert!(server.trips("leave\ntraces 9"), "a replay sees its own changes");
        assert!(server.trips("traces 0"), "a replay sees no other's changes");
    }
}

#[test]
fn a_server_that_reads_to_the_end_of_the_stream_is_judged() {
    judges_requests_and_forgets_them("end-of-file");
}

#[test]
fn a_worker_that_needs_its_master_gets_it_or_abstains() {
    let server = Service::new("master", "").with("benign/a", "hello").run();
    assert!(server.trips("boom") && server.trips("leave\ntraces 9") && server.trips("traces 0"));
    assert!(!server.trips("hello"));
    // With no benign request, the build never sees the worker turn to its master.
    let server = Running::shaped("master");
    assert_eq!(server.request("boom"), Verdict::Abstained(Abstention::Inconclusive));
}

#[test]
fn a_far_access_is_seen_only_at_an_armed_site_and_hides_nothing() {
    let server = Running::shaped("pool");
    assert!(!server.trips("far 0"));
    server.sandbox.arm(&server.names_in("far_write"));
    assert!(matches!(server.request("far 0"), Verdict::Faulted(faults) if faults[0].far));
    assert_eq!(server.functions(&server.request("far 0\nboom")), ["far_write", "overflow"]);
    assert_eq!(server.request("far 0\nexit"), Verdict::Abstained(Abstention::Inconclusive));
    server.sandbox.arm(&[]);
    assert!(!server.trips("far 0"));
}

#[test]
fn connections_share_the_server_and_keep_their_order() {
    for shape in ["epoll", "select", "threads", "pool"] {
        let server = Running::shaped(shape);
        for _ in 0..20 {
            assert!(server.plays(&[open(7), open(9), data(9, "arm"), data(7, "fire")]), "{shape}");
            assert!(!server.plays(&[open(7), open(9), data(7, "fire"), data(9, "arm")]), "{shape}");
        }
        assert!(!server.plays(&[data(1, "boom"), open(1), close(1), data(1, "boom"), close(2)]));
    }
}

#[test]
fn the_processes_of_one_replay_share_memory_and_files() {
    let server = Running::shaped("forks");
    assert!(server.plays(&[open(1), data(1, "leave"), open(2), data(2, "traces 9")]));
    assert!(server.plays(&[open(2), open(1), data(1, "leave"), close(1), data(2, "traces 9")]));
    assert!(!server.trips("touch 32"));
    assert_eq!(server.request("touch 33"), Verdict::Abstained(Abstention::Inconclusive));
}

#[test]
fn more_connections_than_can_be_open_at_once_still_replay() {
    let mut events: Vec<_> = (0..1200).map(open).collect();
    events.push(data(1199, "boom"));
    assert!(Running::shaped("epoll").plays(&events));
}

#[test]
fn a_large_write_arrives_whole_and_a_huge_one_arrives_at_all() {
    let server = Running::shaped("poll");
    for _ in 0..20 {
        assert!(server.trips(&"x".repeat(100_000)));
    }
    let huge = "x".repeat(4_000_001);
    assert!(server.plays(&[open(0), data(0, &huge), data(0, "other-words\nboom")]));
}

#[test]
fn time_passes_only_in_pauses_and_briefly_at_the_end() {
    let server = Running::shaped("pool");
    assert!(server.trips("wait 300\nboom"));
    let waiting = [open(0), data(0, "wait 30000\nboom"), pause_seconds(10), pause_seconds(10)];
    assert!(!server.plays(&waiting));
    assert!(server.plays(&[&waiting[..], &[pause_seconds(10)]].concat()));
    assert!(!server.plays(&[open(0), data(0, "arm"), pause_seconds(59), data(0, "fire 60")]));
    assert!(server.plays(&[open(0), data(0, "arm"), pause_seconds(60), data(0, "fire 60")]));
    assert!(!server.plays(&[
        open(0),
        Event::Pause { ns: u64::MAX },
        Event::Pause { ns: u64::MAX }
    ]));
}

#[test]
fn an_alarm_rings_in_virtual_time() {
    let server = Running::shaped("epoll");
    assert!(!server.plays(&[open(0), data(0, "alarm 60"), pause_seconds(50)]));
    assert!(server.plays(&[open(0), data(0, "alarm 60"), pause_seconds(60)]));
}

#[test]
fn the_transcript_sets_the_date() {
    let server = Running::shaped("epoll");
    let at = |seconds: u64| {
        let clock = Clock { date_ns: seconds * 1_000_000_000, uptime_ns: 5_000_000_000_000 };
        let transcript = Transcript { clock, events: vec![open(0), data(0, "after 2000000000")] };
        server.is_overflow(server.sandbox.replay(&transcript, CPU))
    };
    assert_eq!((at(1_999_999_999), at(2_000_000_000)), (false, true));
}

#[test]
fn a_datagram_reaches_a_socket_that_was_never_bound_and_no_other() {
    let server = Running::shaped("datagrams");
    let datagram = |listener, text| Event::Datagram { peer: 0, listener, bytes: bytes(text) };
    assert!(server.plays(&[datagram(0, "query"), datagram(Event::UNBOUND, "boom")]));
    assert!(!server.plays(&[datagram(Event::UNBOUND, "boom")]));
}

#[test]
fn random_bytes_and_back_ends_answer_the_event_before_them() {
    let server = Running::shaped("epoll");
    assert!(!server.trips("random abc"));
    assert!(server.plays(&[open(0), data(0, "random abc"), Event::Random { bytes: bytes("abc") }]));
    assert!(!server.plays(&[open(0), data(0, "dial"), data(1, "boom")]));
    let dial = Event::Dial { connection: 1, tls: false };
    assert!(server.plays(&[open(0), data(0, "dial"), dial.clone(), data(1, "boom")]));
    let unused = Event::Dial { connection: 2, tls: false };
    assert!(server.plays(&[open(0), unused, data(0, "dial"), dial.clone(), data(1, "boom")]));
    assert!(!server.plays(&[open(0), data(0, "dial"), dial, data(1, "fine")]));
}

#[test]
fn datagrams_keep_their_senders_apart() {
    let server = Running::shaped("datagrams");
    let from = |peer, text| Event::Datagram { peer, listener: 3, bytes: bytes(text) };
    assert!(server.plays(&[from(5, "arm"), from(6, ""), from(5, "fire")]));
    assert!(!server.plays(&[from(5, "arm"), from(6, "fire")]));
}

#[test]
fn a_connection_that_is_not_marked_as_plaintext_meets_the_real_handshake() {
    let server = Running::shaped("tls");
    assert!(
        server.plays(&[Event::Open { connection: 0, listener: 0, tls: true }, data(0, "boom")])
    );
    assert!(!server.trips("\x16\nboom\nboom"));
}

#[test]
fn every_sandbox_shows_the_same_machine() {
    let bundle = Service::new("workers", "").build().unwrap().bundle;
    let [one, other] = [bundle.clone(), bundle].map(Running::new);
    let request = format!("fingerprint {}", one.name_of("boom").site.get());
    assert!(matches!(one.request(&request), Verdict::Faulted(_)));
    assert_eq!(one.request(&request), other.request(&request));
}

#[test]
fn a_thread_that_only_looks_asleep_is_waited_for() {
    let server = Running::shaped("blocking");
    for _ in 0..10 {
        assert!(server.plays(&[open(0), data(0, "reap 200000\nboom")]));
    }
}

#[test]
fn a_faulting_read_hides_no_later_fault_and_a_write_ends_the_replay() {
    let server = Running::shaped("epoll");
    let verdict = server.request("peek 1\npeek 3\npeek 2\nboom\nother");
    assert_eq!(server.functions(&verdict), ["over_read", "overflow"]);
    assert!(matches!(verdict, Verdict::Faulted(faults) if faults[0].extent == 3));
}

#[test]
fn a_tolerated_over_read_through_a_stored_pointer_excuses_no_under_read() {
    let server = Service::new("epoll", "").with("benign/a", "stray 17").run();
    assert!(!server.trips("stray 16") && !server.trips("stray 17"));
    assert_eq!(server.functions(&server.request("stray -1")), ["read_through"]);
    // Some of these are nearer to the next block.
    let benign: String = (16..80).map(|offset| format!("stray {offset}\n")).collect();
    assert!(!Service::new("epoll", "").with("benign/a", &benign).run().trips(&benign));
}

#[test]
fn a_slow_start_is_measured_and_its_program_stays_until_it_is_given_up() {
    use cordon_replay::{Keep, Sandbox};
    let server = Service::new("epoll", "").with("slow-start", "").run();
    server.sandbox.keep(Keep::Program).unwrap();
    let kept = server.sandbox.kept();
    assert_eq!(kept.level, Some(Keep::Program));
    // Each of its 100 million turns takes a cycle at least.
    assert!(kept.cost.is_some_and(|it| it.start_up.as_millis() > 15 && it.threads >= 2));
    let later = Sandbox::new(server.sandbox.bundle().clone(), server.cache.path());
    assert!(later.recall_cost() && later.kept().cost == kept.cost);
    server.sandbox.stop();
    assert_eq!(server.sandbox.kept().level, None);
    assert!(server.trips("boom") && server.sandbox.kept().level == Some(Keep::Program));
}

#[test]
fn replays_run_side_by_side() {
    let server = Running::shaped("pool");
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                for _ in 0..20 {
                    assert!(server.trips("leave\ntraces 9") && server.trips("traces 0"));
                    assert!(!server.trips("leave\ntraces 0"));
                }
            });
        }
    });
}

#[test]
fn a_fault_may_need_a_file_with_a_long_path() {
    for shape in ["epoll", "workers"] {
        let server = Running::shaped(shape);
        assert!(server.trips("stores 1") && server.trips("stores 14"), "{shape}");
    }
}

#[test]
fn calls_on_files_fail_where_linux_refuses_them() {
    let service = Service::new("epoll", "");
    fs::set_permissions(service.path().join("page"), Permissions::from_mode(0o604)).unwrap();
    let server = service.run();
    assert!(server.trips("differs 0\nboom"));
    for which in (0..13).chain([14, 15]) {
        assert!(!server.trips(&format!("differs {which}")), "{which}");
    }
}

#[test]
fn a_fault_must_come_whether_or_not_a_doubtful_call_on_a_file_succeeds() {
    let server = Running::shaped("epoll");
    for which in [13, 16] {
        let verdict = server.request(&format!("differs {which}"));
        assert_eq!(verdict, Verdict::Abstained(Abstention::Inconclusive), "{which}");
        assert!(server.trips(&format!("differs {which}\nboom")), "{which}");
    }
}

#[test]
fn a_crash_is_a_fault_unless_its_handler_recovers() {
    for server in ["epoll", "forks"].map(Running::shaped) {
        for how in ["jump", "mend"] {
            assert!(!server.trips(&format!("crash {how}\ncrash {how}")), "{how}");
            assert!(server.trips(&format!("crash {how}\nboom")), "{how}");
        }
        for how in ["exit", "wait", "repeat"] {
            let verdict = server.request(&format!("crash jump\ncrash {how}"));
            assert_eq!(server.functions(&verdict), ["crash"], "{how}");
        }
    }
}
