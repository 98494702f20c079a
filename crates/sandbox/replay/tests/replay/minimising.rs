//! A minimised transcript holds what its fault needs, and nothing of anyone else's.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use cordon_native::{Clock, Event, Transcript};
use cordon_replay::{Clients, minimise};

use crate::common::*;

const CLOCK: Clock = Clock { date_ns: 2_000_000_000_000_000_000, uptime_ns: 1_000_000_000_000 };

/// Puts the visits of twenty other clients before each part.
fn among_others(parts: &[&[Event]]) -> Transcript {
    let mut events = Vec::new();
    for (index, part) in parts.iter().enumerate() {
        for client in (100 * (index as u32 + 1)..).take(20) {
            let random = Event::Random { bytes: bytes("secret") };
            events.extend([
                open(client),
                data(client, "secret"),
                random,
                pause_seconds(1),
                close(client),
            ]);
        }
        events.extend_from_slice(part);
    }
    Transcript { clock: CLOCK, events }
}

fn minimised(server: &Running, parts: &[&[Event]]) -> Option<Transcript> {
    let deadline = Instant::now() + Duration::from_secs(3600);
    minimise(&server.sandbox, &among_others(parts), server.name_of("boom"), Clients::Any, deadline)
}

#[test]
fn one_connection_keeps_only_its_last_request() {
    let parts: [&[_]; 2] = [&[open(1), data(1, "secret")], &[data(1, "secret"), data(1, "boom")]];
    let expected = transcript(&[open(1), data(1, "boom")]);
    assert_eq!(minimised(&Running::shaped("epoll"), &parts), Some(expected));
}

#[test]
fn a_request_of_many_reads_stays_as_one_and_earlier_ones_go_though_they_drew_no_reply() {
    let (server, quiet) = (Running::shaped("epoll"), |count| vec![data(1, "quiet"); count]);
    let first = [vec![open(1)], quiet(30), vec![data(1, "arm")]].concat();
    let last = [quiet(30), vec![data(1, "heard 60")]].concat();
    let attack = [&first[..], &[data(1, "secret")], &last].concat();
    assert_eq!(minimised(&server, &[&attack]), Some(transcript(&[first, last].concat())));

    let attack = [vec![open(1)], quiet(100), vec![data(1, "boom")]].concat();
    assert_eq!(minimised(&server, &[&attack]), Some(transcript(&[open(1), data(1, "boom")])));
}

/// A proxy may send several clients' requests at once.
#[test]
fn a_request_that_drew_no_reply_keeps_no_other_beside_it() {
    let server = Running::shaped("epoll");
    let [arm, secret] = ["arm", "secret"].map(|it| vec![data(1, it)]);
    for count in [1, 30] {
        let needed = [vec![open(1)], vec![data(1, "quiet"); count]].concat();
        let last = [arm.clone(), vec![data(1, &format!("heard {count}"))]].concat();
        let attack = [&needed[..], &secret, &last].concat();
        assert_eq!(minimised(&server, &[&attack]), Some(transcript(&[needed, last].concat())));
    }
    let [quiet, other] = ["quiet", "quiet secret"].map(|it| data(1, it));
    let needed = [open(1), arm[0].clone(), quiet.clone(), quiet, data(1, "heard 2")];
    let attack = [&needed[..3], &[other], &needed[3..]].concat();
    assert_eq!(minimised(&server, &[&attack]), Some(transcript(&needed)));
}

/// An attack that needs `count` different reads between its first and its last.
fn long_attack(count: usize) -> Vec<Event> {
    let reads = (1..=count).map(|nth| data(1, &format!("piece {nth}")));
    [open(1), data(1, "arm")]
        .into_iter()
        .chain(reads)
        .chain([data(1, &format!("heard {count}"))])
        .collect()
}

#[test]
fn other_requests_among_the_many_reads_of_an_attack_go() {
    let (server, needed) = (Running::shaped("epoll"), long_attack(40));
    for other in ["piece secret", "secret"] {
        let mut attack = needed.clone();
        for (at, count) in [(40, 1), (31, 1), (22, 50), (13, 2), (4, 1)] {
            attack.splice(at..at, vec![data(1, other); count]);
        }
        assert_eq!(minimised(&server, &[&attack]), Some(transcript(&needed)));
    }
}

#[test]
fn another_connection_keeps_only_what_is_needed_and_earlier_attacks_go() {
    let first = [open(1), data(1, "secret"), data(1, "other"), data(1, "arm"), close(1)];
    let parts: [&[_]; 3] = [&first, &[open(2), data(2, "other")], &[open(3), data(3, "fire")]];
    let expected = transcript(&[open(1), data(1, "arm"), open(3), data(3, "fire")]);
    assert_eq!(minimised(&Running::shaped("epoll"), &parts), Some(expected));
}

#[test]
fn the_faulting_connection_need_not_be_the_last() {
    let parts: [&[_]; 2] = [&[open(1), data(1, "boom")], &[]];
    assert_eq!(minimised(&Running::shaped("threads"), &parts), Some(transcript(parts[0])));
}

#[test]
fn time_random_bytes_and_back_ends_stay_when_they_are_needed() {
    let server = Running::shaped("epoll");
    let dated = [open(1), data(1, "after 2000000000")];
    assert_eq!(
        minimised(&server, &[&dated]),
        Some(Transcript { clock: CLOCK, events: vec![open(1), data(1, "after a000000001")] })
    );
    let expected = transcript(&[open(1), data(1, "arm"), pause_seconds(20), data(1, "fire 15")]);
    let parts: [&[_]; 2] = [&[open(1), data(1, "arm")], &[data(1, "fire 15")]];
    assert_eq!(minimised(&server, &parts), Some(expected));
    let lucky = [open(1), data(1, "random abc"), Event::Random { bytes: bytes("abc") }];
    assert_eq!(minimised(&server, &[&lucky]), Some(transcript(&lucky)));
    let relayed =
        [open(1), data(1, "dial"), Event::Dial { connection: 2, tls: false }, data(2, "boom")];
    assert_eq!(minimised(&server, &[&relayed]), Some(transcript(&relayed)));
}

#[test]
fn nothing_is_returned_for_another_fault_or_after_the_deadline() {
    let server = Running::shaped("epoll");
    assert_eq!(minimised(&server, &[&[open(1), data(1, "other")]]), None);
    assert_eq!(minimised(&server, &[&[open(1), data(1, "fire")]]), None);
    let (recording, name) = (among_others(&[&[open(1), data(1, "boom")]]), server.name_of("boom"));
    assert_eq!(minimise(&server.sandbox, &recording, name, Clients::Any, Instant::now()), None);
}

#[test]
fn a_back_end_finds_its_client_across_a_pause_and_other_threads_input() {
    let server = Running::shaped("threads");
    let dial = |connection| Event::Dial { connection, tls: false };
    let (request, reply) = ([open(1), data(1, "dial")], [dial(2), data(2, "boom")]);
    let expected = Some(transcript(&[request.clone(), reply.clone()].concat()));
    // The recorder has forgotten the request that called the first back end.
    let orphan = [dial(9), data(9, "secret")];
    for between in [&[][..], &[pause_seconds(1)], &[open(3), data(3, "secret")]] {
        let attack = [&request, between, &reply].concat();
        assert_eq!(minimised(&server, &[&orphan, &attack]), expected, "{between:?}");
    }
}

#[test]
fn a_busy_client_is_not_replayed_if_the_fault_needs_only_quiet_ones() {
    // Each of these would use up a replay's whole budget, and together they would outlast the deadline.
    let busy = [vec![open(5)], vec![data(5, "spin"); 4000]].concat();
    let attack = [open(1), data(1, "arm"), open(2), data(2, "fire")];
    let events = [&attack[..2], &busy, &attack[2..]].concat();
    let (server, deadline) = (Running::shaped("epoll"), Instant::now() + Duration::from_secs(3600));
    let found = minimise(
        &server.sandbox,
        &transcript(&events),
        server.name_of("boom"),
        Clients::Any,
        deadline,
    );
    assert_eq!(found, Some(transcript(&attack)));
}

fn minimised_alone(server: &Running, request: &str, events: &[Event]) -> Vec<Event> {
    let (name, deadline) = (server.name_of(request), Instant::now() + Duration::from_secs(3600));
    minimise(&server.sandbox, &transcript(events), name, Clients::Any, deadline).unwrap().events
}

fn has_secret(events: &[Event]) -> bool {
    transcript(events).encode().windows(6).any(|it| it == b"secret")
}

#[test]
fn a_request_goes_though_it_shares_a_read_with_the_attack() {
    let found = minimised(&Running::shaped("epoll"), &[&[open(1), data(1, "secret\nboom")]]);
    assert!(!has_secret(&found.unwrap().events));
}

#[test]
fn a_client_goes_together_with_its_back_ends_reply() {
    let server = Running::shaped("threads");
    let greeting = [Event::Dial { connection: 0, tls: false }, data(0, "ready\n")];
    // The second attack needs two clients, so it is found only among the others.
    for attack in ["look-up boom", "look-up a\nfire"] {
        let mut events = vec![open(50), data(50, "arm")];
        for client in 1..9 {
            events.extend([open(client), data(client, &format!("look-up secret {client}"))]);
            events.extend(greeting.iter().filter(|_| client == 1).cloned());
            events.extend([data(0, &format!("secret {client}\n")), close(client)]);
        }
        events.extend([open(9), data(9, attack), data(0, "boom\n")]);
        let found = minimised_alone(&server, "boom", &events);
        assert!(server.plays(&found) && !has_secret(&found), "{found:?}");
    }
}

#[test]
fn a_harmless_short_read_does_not_stand_in_for_the_attack() {
    let attack = [open(1), data(1, "peek 12")];
    let events = [&attack[..], &[open(2), data(2, "peek 2 secret")]].concat();
    assert_eq!(minimised_alone(&Running::shaped("epoll"), "peek 12", &events), attack);
}

#[test]
fn the_victim_of_a_stored_attack_keeps_only_what_is_needed() {
    let others = |from| (from..from + 150).map(|nth| data(2, &format!("secret {nth}")));
    let needed = [open(1), data(1, "quiet"), open(2), data(2, "arm"), data(2, "heard 1")];
    let mut events = needed.to_vec();
    events.splice(4..4, others(0));
    events.splice(3..3, others(150));
    assert_eq!(minimised_alone(&Running::shaped("epoll"), "boom", &events), needed);
}

#[test]
fn padding_of_many_different_reads_is_overwritten() {
    let (server, mut attack) = (Running::shaped("epoll"), long_attack(200));
    attack[2..202]
        .iter_mut()
        .zip(1..)
        .for_each(|(it, nth)| *it = data(1, &format!("piece {nth}secret")));
    attack[202] = data(1, "piece 1\nheard 190");
    let found = minimised_alone(&server, "boom", &attack);
    assert!(server.plays(&found) && !has_secret(&found));
}

#[test]
fn only_the_end_of_a_long_connection_is_replayed() {
    let (server, deadline) = (Running::shaped("epoll"), Instant::now() + Duration::from_secs(3600));
    let needed = [open(1), data(1, "arm"), data(1, "fire")];
    let mut events = needed.to_vec();
    events.splice(2..2, ["a", "exit", "a"].into_iter().flat_map(|it| vec![data(1, it); 100]));
    let name = server.name_of("boom");
    let found = minimise(&server.sandbox, &transcript(&events), name, Clients::Last, deadline);
    assert_eq!(found, Some(transcript(&needed)));
}

#[test]
fn an_attack_is_found_behind_clients_that_no_replay_gets_through() {
    let (server, attack) = (Running::shaped("threads"), [open(0), data(0, "boom")]);
    let mut events = attack.to_vec();
    // Beyond 256 open connections, a replay closes the quietest.
    events.extend((1..300).flat_map(|client| [open(client), data(client, "sleep 1000")]));
    assert_eq!(minimised_alone(&server, "boom", &events), attack);

    // With the recorder's note of whom the thread was serving, it needs no search.
    events.push(data(0, ""));
    let (name, deadline) = (server.name_of("boom"), Instant::now() + Duration::from_secs(3600));
    let found = minimise(&server.sandbox, &transcript(&events), name, Clients::Last, deadline);
    assert_eq!(found, Some(transcript(&attack)));
}

#[test]
fn reads_that_came_in_one_send_are_sent_as_one() {
    let server = Running::shaped("epoll");
    for size in [40_000, 1] {
        let text = "x".repeat(100_000);
        let reads = text.as_bytes().chunks(size).map(|it| data(1, str::from_utf8(it).unwrap()));
        let events = Vec::from_iter([open(1)].into_iter().chain(reads));
        assert!(minimised_alone(&server, "boom", &events) == [open(1), data(1, &text)]);
    }
}

#[test]
fn a_pause_lets_a_timer_run_out_several_times() {
    let server = Running::shaped("threads");
    let events = [open(1), data(1, "naps 6"), pause_seconds(20)];
    assert!(!server.plays(&events) && server.plays(&minimised_alone(&server, "boom", &events)));
}

fn binary(bytes: &[u8]) -> Event {
    Event::Data { connection: 1, bytes: bytes.to_vec().into() }
}

/// Whether any two bytes of the secret are still side by side, once it has shared a read with an attack.
fn leaks(server: &Running, before: &str, secret: &[u8], after: &str) -> bool {
    let read = binary(&[before.as_bytes(), secret, after.as_bytes()].concat());
    let found = minimised_alone(server, "boom", &[open(1), read]);
    assert!(server.plays(&found));
    let [_, Event::Data { bytes, .. }] = &found[..] else { panic!("{found:?}") };
    bytes.windows(2).any(|pair| secret.windows(2).any(|it| it == pair))
}

#[test]
fn a_request_that_is_no_line_goes_though_it_shares_a_read_with_the_attack() {
    let (server, many) = (Running::shaped("epoll"), "quiet\n".repeat(40));
    for secret in [&b"sycsyc"[..], b"\x81\x12\xf3\x2c\x95", b"p!w#d"] {
        assert!(!leaks(&server, "boom\n", secret, ""));
        assert!(!leaks(&server, "boom\0", secret, ""));
        assert!(!leaks(&server, "arm ", secret, "\nfire"));
        assert!(!leaks(&server, &format!("{many}arm \x01"), secret, &format!("\n{many}heard 80")));
    }
}

#[test]
fn each_line_of_a_read_is_overwritten_as_text_or_as_binary_data() {
    let server = Running::shaped("epoll");
    for secret in [&b"syc"[..], b"\x81\x12", b"\x81s!c\x12"] {
        assert!(!leaks(&server, "boom\0\r\n", secret, "\r\n"));
    }
}

#[test]
fn requests_that_are_needed_only_for_their_number_are_overwritten() {
    let server = Running::shaped("epoll");
    let visit =
        |client| [open(client), data(client, &format!("piece 1 user=ada&key=secret{client}"))];
    let mut events = Vec::from_iter((2..24).flat_map(visit));
    events.extend([open(1), data(1, "arm"), data(1, "heard 22 secret")]);
    let found = minimised_alone(&server, "boom", &events);
    assert!(server.plays(&found) && !has_secret(&found), "{found:?}");
}

#[test]
fn requests_that_fill_a_table_still_fill_it_when_they_are_overwritten() {
    let server = Running::shaped("epoll");
    let texts = Vec::from_iter((0..257).map(|nth| data(1, &format!("add secret{nth}"))));
    let key = |nth: u16| [128 + (nth / 64) as u8, 128 + (nth % 64) as u8];
    let others =
        Vec::from_iter((0..257).map(|nth| binary(&[b"add ", &key(nth)[..], b"\0secret"].concat())));
    for additions in [texts, others] {
        let attack = [vec![open(1)], additions, vec![data(1, "list")]].concat();
        let found = minimised_alone(&server, "boom", &attack);
        assert!(server.plays(&found) && !has_secret(&found));
    }
}

/// One attack may trip several faults, and a search that runs out of time is begun again.
#[test]
fn a_second_search_does_not_repeat_the_trials_of_the_first() {
    let (server, faults) = (Running::shaped("epoll"), Arc::new(AtomicUsize::new(0)));
    let counter = faults.clone();
    server.sandbox.follow_lifts(move |_| counter.fetch_add(1, Relaxed) == usize::MAX);
    let lines = String::from_iter((0..20).map(|nth| format!("quiet\nsecret{nth}\n")));
    let attack = [open(1), data(1, &format!("arm\n{lines}heard 20"))];
    let [first, second] =
        [(); 2].map(|()| (minimised_alone(&server, "boom", &attack), faults.swap(0, Relaxed)));
    assert!(first.0 == second.0 && !has_secret(&first.0));
    assert!(2 * second.1 < first.1, "{} replays had the fault, and then {}", first.1, second.1);
}

#[test]
fn a_trial_is_repeated_if_a_fault_that_has_since_been_lifted_ended_it() {
    let (server, is_lifted) = (Running::shaped("epoll"), Arc::new(AtomicBool::new(false)));
    let (other, lifts) = (server.name_of("other"), is_lifted.clone());
    server.sandbox.follow_lifts(move |name| name == other && lifts.load(Relaxed));
    let attack = [open(1), data(1, "secret\narm\nother\nfire")];
    assert_eq!(minimised_alone(&server, "other", &attack), [open(1), data(1, "other\n")]);
    is_lifted.store(true, Relaxed);
    assert_eq!(minimised_alone(&server, "boom", &attack), [open(1), data(1, "arm\nfire")]);
}

#[test]
fn binary_data_goes_from_the_middle_of_an_attack_that_needs_hundreds_of_bytes() {
    let server = Running::shaped("epoll");
    let lines = Vec::from_iter((0..257).map(|nth| format!("add {nth}\n")));
    let leaks = |at: usize| {
        leaks(
            &server,
            &(lines[..at].concat() + "add \x01"),
            b"tild",
            &format!("\n{}list", lines[at + 1..].concat()),
        )
    };
    assert!(!leaks(0));
    assert!(!leaks(128));
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "replay-11: another request leaves the host")]
    fn a_word_of_two_letters_goes_from_a_line_of_the_attack() {
        let server = Running::shaped("epoll");
        assert!(!leaks(&server, "boom ", b"syc", ""));
        assert!(!leaks(&server, "boom ", b"sy", ""), "replay-11: another request leaves the host");
    }
}
