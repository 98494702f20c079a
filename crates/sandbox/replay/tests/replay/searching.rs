//! A search's evidence tells nothing of what it replaced, however its trials are played.

use std::fs;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cordon_native::{Event, Transcript, Verdict};
use cordon_replay::{Clients, Keep, minimise};

use crate::common::*;

/// `shape` is one of those in `servers/picky.c`.
fn picky(shape: &str) -> Running {
    let service = Service::new(shape, "").with("picky.c", include_str!("../servers/picky.c"));
    fs::remove_file(service.path().join("server")).unwrap();
    compile(service.path(), &["-D_GNU_SOURCE", "picky.c", "-o", "server"]);
    fs::remove_file(service.path().join("picky.c")).unwrap();
    service.run()
}

/// All the bytes of the evidence for one read.
fn evidence(server: &Running, read: impl Into<Bytes>) -> Vec<u8> {
    evidence_of(server, &Transcript::of_connection(read.into()))
}

fn search(server: &Running, attack: &Transcript) -> Option<Transcript> {
    let verdict = server.sandbox.replay(attack, Duration::from_secs(60));
    let Verdict::Faulted(faults) = verdict else { panic!("{verdict:?}") };
    let deadline = Instant::now() + Duration::from_secs(3600);
    minimise(&server.sandbox, attack, faults[0].name, Clients::Any, deadline)
}

fn evidence_of(server: &Running, attack: &Transcript) -> Vec<u8> {
    let found = search(server, attack).unwrap();
    assert!(server.plays(&found.events));
    let read = |it: Event| if let Event::Data { bytes, .. } = it { bytes } else { Bytes::new() };
    found.events.into_iter().flat_map(read).collect()
}

fn has(bytes: &[u8], part: impl AsRef<[u8]>) -> bool {
    memchr::memmem::find(bytes, part.as_ref()).is_some()
}

fn random_bytes(seed: u8, count: usize) -> Vec<u8> {
    let mut bytes = vec![0; count];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}

fn options_among_secrets() -> String {
    ('a'..='z').map(|it| format!("opt-{it} secret{it} ")).collect()
}

#[test]
fn a_password_goes_once_its_users_name_has() {
    let server = picky("login");
    for attack in ["hunter2 ada-lovelace boom", "ada-lovelace hunter2 boom"] {
        let found = evidence(&server, attack);
        assert!(!has(&found, "hunter2") && !has(&found, "ada"), "{}", found.escape_ascii());
    }
}

#[test]
fn a_password_goes_though_the_server_is_then_too_slow_for_a_witness() {
    assert!(!has(&evidence(&picky("slow"), "hunter2 boom"), "hunter2"));
}

#[test]
fn a_word_goes_though_the_fault_needs_its_first_letter() {
    assert!(!has(&evidence(&picky("tag"), "P4111111111111111\n"), "4111"));
}

#[test]
fn a_value_goes_from_between_two_needed_tags() {
    let server = picky("tags");
    assert_eq!(evidence(&server, "PUT4711END"), b"PUT0000END");
    assert_eq!(evidence(&server, "PUT0x0x0x0xEND"), b"PUT00000000END");
    assert_eq!(evidence(&picky("letters"), "PUTswordfish"), b"PUTaaaaaaaaa");
}

#[test]
fn a_word_goes_though_one_of_its_copies_came_in_two_reads() {
    let attack = transcript(&[open(1), data(1, "swordfish\nswor"), data(1, "dfish\n")]);
    assert_eq!(evidence_of(&picky("twice"), &attack), b"a00000001\na00000001\n");
}

fn silent_request(kind: u8, body: &[u8]) -> Vec<u8> {
    let sum = body.iter().fold(0u8, |sum, it| sum.wrapping_mul(33).wrapping_add(*it));
    [&[kind, body.len() as u8], body, &[sum]].concat()
}

#[test]
fn a_silent_request_with_a_checksum_goes_from_between_two_needed_ones() {
    let [first, last] = [silent_request(b'A', b"\x81\x82"), silent_request(b'B', b"\x83\x84")];
    let attack = [&first[..], &silent_request(b'P', b"4111222233334444"), &last].concat();
    assert_eq!(evidence(&picky("silent"), attack), [first, last].concat());
}

/// The checksum leaves the kind out, so the fault also comes if the first request is given the other's body.
#[test]
fn a_silent_request_does_not_stay_as_the_body_of_a_needed_one() {
    let [first, last] = [silent_request(b'A', &random_bytes(1, 20)), silent_request(b'B', b"")];
    let attack = [&first[..], &silent_request(b'P', b"k3j9x0q7"), &last].concat();
    assert!(!has(&evidence(&picky("silent"), attack), "k3j9"));
}

#[test]
fn a_silent_request_goes_though_its_header_is_long() {
    let [first, last] = [silent_request(b'A', b""), silent_request(b'B', b"")];
    for (shape, bytes) in [("silent", 12), ("stream", 120)] {
        let mut other = silent_request(b'H', &random_bytes(3, bytes));
        other.splice(1..2, [bytes as u8 + 20].into_iter().chain([0; 20]));
        let attack = [&first[..], &other, &last].concat();
        assert_eq!(evidence(&picky(shape), attack), [&first[..], &last].concat(), "{shape}");
    }
}

/// The ranges are too many to try, and the server refuses the first request a second time.
#[test]
fn long_silent_requests_go_if_the_server_shows_where_they_end_and_else_nothing_leaves() {
    let [first, last] = [silent_request(b'A', b"\x81\x82"), silent_request(b'B', b"\x83\x84")];
    let others = [1, 2].map(|seed| silent_request(b'P', &random_bytes(seed, 90))).concat();
    let attack = [&first[..], &others, &last].concat();
    assert_eq!(evidence(&picky("stream"), attack.clone()), [first, last].concat());
    assert_eq!(search(&picky("silent"), &Transcript::of_connection(attack.into())), None);
}

#[test]
fn a_row_of_short_words_goes() {
    let server = picky("login");
    assert_eq!(evidence(&server, "boom 4 1 7 1 x9"), evidence(&server, "boom 9 8 2 3 55"));
}

#[test]
fn a_value_goes_though_each_of_its_bytes_could_be_a_stand_in() {
    let flags = Vec::from_iter(random_bytes(1, 32).into_iter().map(|it| it & 1));
    let found = evidence(&picky("token"), [b"\x81", &flags[..], b"\x82"].concat());
    assert_eq!(found, [b"\x81", &[0; 32][..], b"\x82"].concat());
}

/// The other record can be dropped, but not overwritten.
#[test]
fn another_record_goes_from_among_an_attacks_fragments() {
    let server = picky("records");
    let record = |seed| {
        [b"\x81\x82\x83\x08".to_vec(), random_bytes(seed, 8).iter().map(|it| it | 0xc0).collect()]
    };
    let mut records = Vec::from_iter((0..20).map(record));
    records.insert(9, [b"Sky\x03".to_vec(), b"\x91\xa2\xb3".to_vec()]);
    let reads =
        records.concat().into_iter().map(|it| Event::Data { connection: 1, bytes: it.into() });
    let attack = transcript(&Vec::from_iter([open(1)].into_iter().chain(reads)));
    assert_eq!(evidence_of(&server, &attack), b"\x81\x82\x83\x08\0\0\0\0\0\0\0\0".repeat(20));
}

/// The other line can be neither overwritten nor dropped byte by byte.
#[test]
fn a_checked_line_goes_from_an_attack_that_is_read_a_byte_at_a_time() {
    let (server, secret) = (picky("bytes"), b"\x81\x92\xa3\xb4\xc5\xd6\xe7");
    let other = [&secret[..], &[secret.iter().fold(0, |sum: u8, it| sum.wrapping_add(*it)), b'\n']]
        .concat();
    for lines in [[&other[..], b"A1\n", b"A2\n"], [b"A1\n", &other, b"A2\n"]] {
        let reads = lines
            .concat()
            .into_iter()
            .map(|it| Event::Data { connection: 1, bytes: vec![it].into() });
        let found =
            evidence_of(&server, &transcript(&Vec::from_iter([open(1)].into_iter().chain(reads))));
        assert!(!secret.windows(2).any(|it| has(&found, it)), "{}", found.escape_ascii());
    }
}

#[test]
fn a_request_goes_once_the_one_that_needed_it_has() {
    let server = picky("order");
    let reads = ["A:", "mine", "B:", "next", "C:", "last"].map(|it| data(1, it));
    let attack = transcript(&[&[open(1)], &reads[..]].concat());
    let Verdict::Faulted(faults) = server.sandbox.replay(&attack, CPU) else { panic!() };
    let deadline = Instant::now() + Duration::from_secs(3600);
    let found = minimise(&server.sandbox, &attack, faults[0].name, Clients::Any, deadline);
    assert_eq!(found, Some(transcript(&[open(1), data(1, "C:"), data(1, "a001")])));
}

#[test]
fn every_token_leaves_the_same_evidence() {
    for (shape, lowest, filler) in [("token", 0, 0), ("string", 1, b'0')] {
        let server = picky(shape);
        for seed in 0..8 {
            let mut token =
                Vec::from_iter(random_bytes(seed, 32).into_iter().map(|it| it.max(lowest)));
            // These would each be their own first stand-in.
            token[10..13].copy_from_slice(&[lowest, 1, b'0']);
            let end = if shape == "token" { &b"\x82"[..] } else { b"" };
            let found = evidence(&server, [b"\x81", &token[..], end].concat());
            assert_eq!(found, [b"\x81", &[filler; 32][..], end].concat(), "{shape} {seed}");
        }
    }
}

#[test]
fn a_stand_in_does_not_show_whether_its_word_began_with_a_digit() {
    let server = picky("login");
    assert_eq!(evidence(&server, "boom 7fc3a9"), evidence(&server, "boom xfc3a9"));
}

#[test]
fn a_rewound_trial_finds_no_trace_of_the_last() {
    let pages = picky("memory");
    assert!(!has(&evidence(&pages, options_among_secrets()), "secret"));
    let [forks, rewound] = pages.sandbox.forks_and_rewound();
    assert!(rewound > forks, "{rewound} trials were rewound, beside {forks} forks");

    // These leave files, offsets, shared memory and unread pipes behind, and all but the first have other threads.
    for shape in ["epoll", "threads", "pool", "workers"] {
        let server = Running::shaped(shape);
        let rewound = [1, 2].map(|seed| {
            let token = Vec::from_iter(random_bytes(seed, 200).into_iter().map(|it| it | 128));
            let found = evidence(&server, [b"leave\ntraces 9 ", &token[..]].concat());
            assert!(!token.windows(2).any(|it| has(&found, it)), "{shape}");
            server.sandbox.forks_and_rewound()[1]
        });
        assert!(0 < rewound[0] && rewound[0] < rewound[1], "{shape} stopped rewinding");
    }
}

#[test]
fn a_detector_has_its_rewinders_before_a_search_and_none_serves_a_second() {
    let server = picky("memory");
    let is_ready = || server.sandbox.kept().level == Some(Keep::Search);
    let forks_of_search = |secret| {
        let before = server.sandbox.forks_and_rewound()[0];
        evidence(&server, options_among_secrets().replace("secret", secret));
        server.sandbox.forks_and_rewound()[0] - before
    };
    server.sandbox.keep(Keep::Search).unwrap();
    assert!(is_ready());
    let first = forks_of_search("secret");
    assert!(!is_ready() && forks_of_search("hidden") > first);

    server.sandbox.keep(Keep::Search).unwrap();
    assert!(is_ready());
    let Verdict::Faulted(faults) =
        server.sandbox.replay(&Transcript::of_connection(options_among_secrets().into()), CPU)
    else {
        panic!()
    };
    server.sandbox.arm(&[faults[0].name]);
    assert!(!is_ready(), "they lack the new name");
}

#[test]
fn a_search_begins_again_in_forks_if_a_rewound_trial_has_differed() {
    let server = picky("scar");
    assert!(!has(&evidence(&server, options_among_secrets()), "secret"));
    let [_, rewound] = server.sandbox.forks_and_rewound();
    assert!(rewound > 0);
    evidence(&server, options_among_secrets().replace("secret", "another"));
    assert_eq!(server.sandbox.forks_and_rewound()[1], rewound, "it still rewinds");
}

#[test]
fn a_server_that_forks_for_each_client_is_rewound_in_that_process() {
    let server = Running::shaped("forks");
    let lines = String::from_iter((0..30).map(|nth| format!("piece 1 secret{nth}\n")));
    assert!(!has(&evidence(&server, format!("arm\n{lines}heard 30")), "secret"));
    assert!(server.sandbox.forks_and_rewound()[1] > 0);
}

#[test]
fn an_attacks_later_fault_takes_the_evidence_of_its_first() {
    let (server, attack) =
        (picky("freed"), Transcript::of_connection(options_among_secrets().into()));
    let Verdict::Faulted(faults) = server.sandbox.replay(&attack, CPU) else { panic!() };
    let deadline = Instant::now() + Duration::from_secs(3600);
    let [first, second] = [0, 1].map(|nth| {
        let found = minimise(&server.sandbox, &attack, faults[nth].name, Clients::Last, deadline);
        (found.unwrap(), server.sandbox.forks_and_rewound())
    });
    assert!(faults[0].name != faults[1].name && !has(&first.0.encode(), "secret"));
    assert_eq!(first, second);
}

fn request(kind: u8, body: &[u8]) -> Vec<u8> {
    let sum = body.iter().fold(0u32, |sum, it| sum.wrapping_mul(16_777_619) ^ u32::from(*it));
    let head = [kind.into(), body.len() as u32, if kind == b'S' { 0 } else { sum }];
    [head.map(u32::to_le_bytes).as_flattened(), body].concat()
}

/// Each byte of this attack is needed, and another client's request is in the middle of the same read.
#[test]
fn a_request_goes_from_the_middle_of_a_long_attack() {
    let (server, secret, bytes) = (picky("checksums"), b"\x81\x92\xa3\xb4\xc5\xd6", 1500);
    let [first, last] = [1, 2].map(|seed| request(b'C', &random_bytes(seed, bytes)));
    let found = evidence(&server, [first, request(b'S', secret), last].concat());
    assert!(!secret.windows(3).any(|it| has(&found, it)));
    // Once that request is all zeroes, its checksum is right, and the last is spare after all.
    let mut last = found[found.len() - bytes..].to_vec();
    last.dedup();
    assert!(last.len() < bytes / 100);
}

/// The checksum covers all of the attack but for one field, as it would not cover one that a proxy has added.
#[test]
fn a_field_goes_from_among_thousands_of_needed_bytes_and_most_of_those_have_no_trial() {
    let (server, secret, bytes) = (picky("field"), b"\x81\x92\xa3\xb4", 12_000);
    let mut body = random_bytes(1, bytes);
    body[7001..7005].fill(0);
    let mut attack = request(b'F', &body);
    attack[12..][7001..7005].copy_from_slice(secret);
    let found = evidence(&server, attack);
    assert!(!secret.iter().zip(&found[12..][7001..]).any(|(one, other)| one == other));
    let trials = server.sandbox.forks_and_rewound().iter().sum::<u64>();
    assert!(trials < bytes as u64, "{trials}");
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "verdict-530: another request leaves the host")]
    fn a_silent_request_goes_though_it_has_only_the_builds_words() {
        let server = picky("silent");
        let leaks = |body: &str| {
            let requests = [(b'A', ""), (b'P', body), (b'B', "")];
            let attack =
                requests.map(|(kind, body)| silent_request(kind, body.as_bytes())).concat();
            has(&evidence(&server, attack), body)
        };
        assert!(!leaks("k3j9x0q7 z"));
        assert!(!leaks(" hunter2 "), "verdict-530: another request leaves the host");
    }
}
