//! A raw request is clean only if it is so however it arrives, and however long its client waits.

use cordon_native::{Abstention, Verdict};
use cordon_replay::End;

use crate::common::*;

#[test]
fn a_raw_request_that_faults_after_a_long_wait_is_not_clean() {
    let server = Running::shaped("epoll");
    for wait in ["wait 300\n", "wait 30000\n", "wait 90000000\n", &"wait 30000\n".repeat(5)] {
        let (evidence, judged) = server.sandbox.replay_raw(&bytes(&format!("{wait}boom")), CPU);
        assert!(server.is_overflow(judged.verdict), "{wait}");
        assert!(server.plays(&evidence.events), "a witness needs only the evidence");
        assert!(!server.trips(&format!("{wait}hello")));
    }
}

#[test]
fn the_wait_does_not_let_an_idle_time_out_hide_a_fault() {
    let server = Running::shaped("time-out");
    assert!(server.trips("boom") && !server.trips("hello"));
}

#[test]
fn a_chain_of_waits_is_followed_while_the_server_answers_or_else_is_unchecked() {
    let server = Running::shaped("lines");
    let chain = |waits, last| "sleep 30\n".repeat(waits) + last;
    assert!(server.trips(&chain(100, "boom\n")) && !server.trips(&chain(100, "hello\n")));
    assert_eq!(server.request(&chain(1100, "boom\n")), Verdict::Abstained(Abstention::OverBudget));
}

#[test]
fn a_request_that_keeps_a_thread_asleep_is_followed_however_silent_it_is() {
    let server = Service::new("epoll", "").with("housekeeping", "").run();
    let chain = |waits, last| "sleep 3\n".repeat(waits) + last;
    assert!(server.trips(&chain(30, "boom")) && !server.trips(&chain(30, "hello")));
    assert!(server.trips("sleep 3000000\nboom"));
    let for_years = server.request("sleep 999999999\nboom");
    assert_eq!(for_years, Verdict::Abstained(Abstention::OverBudget));
}

#[test]
fn a_benign_fault_behind_a_long_wait_is_tolerated() {
    let server = Service::new("epoll", "").with("benign/a", "wait 30000\npeek 2").run();
    assert!(!server.trips("peek 2"));
}

#[test]
fn a_server_with_both_kinds_of_socket_gets_a_datagram_too_and_sees_its_interface() {
    let server = Service::new("interfaces", "").with("benign/a", "peek 2").run();
    assert!(server.trips("boom") && !server.trips("peek 2"));
}

#[test]
fn a_raw_request_and_a_benign_sample_reach_every_port() {
    for shape in ["epoll", "tls", "datagrams"] {
        let server =
            Service::new(shape, "").with("health-ports", "").with("benign/more/a", "other").run();
        assert!(server.trips("boom") && !server.trips("other"), "{shape}");
    }
}

#[test]
fn a_benign_sample_excuses_all_but_a_crash_behind_a_port_that_takes_any_bytes() {
    let service = Service::new("port-reader", "").with("benign/a", "poke 12");
    let built = service.with("benign/b", "crash exit").with("benign/c", "peek 2").build().unwrap();
    assert_eq!(built.warnings.iter().filter(|it| it.contains("another port")).count(), 1);
    let server = Running::new(built.bundle);
    assert_eq!(server.functions(&server.request("crash exit")), ["crash"]);
    assert!(!server.trips("poke 12") && !server.trips("peek 2"));
    assert!(!Service::new("port-thread", "").with("benign/a", "poke 12").run().trips("poke 12"));
}

#[test]
fn no_datagram_is_longer_than_udp_allows() {
    let server = Running::shaped("datagrams");
    let padded = |bytes: usize| format!("boom\n{}", "x".repeat(bytes - 5));
    assert!(server.trips(&padded(65_507)) && !server.trips(&padded(65_508)));
}

#[test]
fn a_faulting_read_does_not_hide_how_its_replay_ended() {
    let server = Running::shaped("epoll");
    let end = |text| server.sandbox.replay_raw(&bytes(text), CPU).1.end;
    assert!(matches!(end("peek 1"), End::Finished(_)));
    assert_eq!(end("peek 1\nboom"), End::AtFault);
    assert_eq!(end("peek 1\nhog"), End::Unfinished(Abstention::OverBudget));
    assert_eq!(end("peek 1\nexit"), End::Unfinished(Abstention::Inconclusive));
}
