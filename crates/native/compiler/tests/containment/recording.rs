//! The recorder's transcript is valid, bounded, and has what a replay needs.

use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;

use cordon_compiler::Language;
use cordon_native::{Event, Transcript};

use crate::rig::{How, LEDGER, Server, build};

static PEEKS: LazyLock<PathBuf> =
    LazyLock::new(|| build("peeks", Language::C, &["peeks.c", "-O2"]));

/// All that each connection sent, in the order in which they were opened.
fn inputs(transcript: &Transcript) -> Vec<String> {
    let mut inputs = Vec::new();
    for event in &transcript.events {
        match event {
            Event::Open { connection, .. } => {
                assert_eq!(*connection as usize, inputs.len());
                inputs.push(String::new());
            }
            Event::Data { connection, bytes } => {
                inputs[*connection as usize] += str::from_utf8(bytes).unwrap();
            }
            _ => {}
        }
    }
    inputs
}

#[test]
fn a_connection_that_is_older_than_the_recording_is_opened_too() {
    for mode in ["loop", "threads", "streams"] {
        let server = Server::start(&LEDGER, &[mode, "dormant"]);
        let (mut first, mut second) = (server.connect(), server.connect());
        first.ask("ok");
        second.ask("arm ok");
        first.ask("add random ok");
        let transcript = second.transcript();
        assert_eq!(inputs(&transcript), ["add random ok\n", "record\n"], "{mode}");
        let is_random =
            |event: &Event| matches!(event, Event::Random { bytes } if bytes.len() == 4);
        assert!(transcript.events.iter().any(is_random));
        assert!(
            transcript.clock.date_ns > 1_600_000_000_000_000_000 && transcript.clock.uptime_ns > 0
        );
    }
}

#[test]
fn other_traffic_does_not_push_out_a_quiet_connection() {
    let server = Server::ledger("threads");
    let mut quiet = server.connect();
    quiet.ask("add ok");
    let filler = format!("{} ok", "x".repeat(4000));
    std::thread::scope(|scope| {
        for _ in 0..4 {
            let (mut busy, filler) = (server.connect(), &filler);
            scope.spawn(move || (0..1500).for_each(|_| assert_eq!(busy.ask(filler), "ok")));
        }
    });
    let transcript = quiet.transcript();
    assert_eq!(inputs(&transcript)[0], "add ok\nrecord\n");
    assert!((1 << 20..6 << 20).contains(&transcript.encode().len()));
}

#[test]
fn other_traffic_does_not_push_out_a_closed_connection_of_a_rare_kind() {
    let server = Server::ledger("threads");
    server.connect().ask("add ok");
    let filler = |length| format!("{} ok", "x".repeat(length));
    let mut busy = server.connect();
    for turn in 0..3000 {
        assert_eq!(server.connect().ask(&filler(100 + turn)), "ok");
        assert_eq!(busy.ask(&filler(4000)), "ok");
    }
    let transcript = server.connect().transcript();
    assert_eq!(inputs(&transcript)[0], "add ok\n");
    assert!(transcript.encode().len() < 6 << 20);
}

/// Together these kinds have far more than the room for closed connections.
#[test]
fn many_kinds_of_larger_connections_do_not_push_out_a_small_one() {
    let server = Server::ledger("threads");
    server.connect().ask("add ok");
    for turn in 0..3000 {
        let [first, second] = [turn % 10, turn / 10 % 15].map(|it| char::from(b'g' + it as u8));
        let request = format!("x{first}{second}{} ok", "x".repeat(4000));
        assert_eq!(server.connect().ask(&request), "ok");
    }
    assert_eq!(inputs(&server.connect().transcript())[0], "add ok\n");
}

#[test]
fn a_forked_worker_records_its_own_client() {
    let server = Server::ledger("forks");
    server.connect().ask("add ok");
    let mut second = server.connect();
    second.ask("ok");
    assert_eq!(inputs(&second.transcript()), ["", "ok\nrecord\n"]);
}

#[test]
fn a_transcript_ends_with_the_time_until_the_fault_and_with_the_threads_client() {
    let output =
        Command::new(build("delayed", Language::C, &["delayed.c", "-O2"])).output().unwrap();
    assert!(output.status.success());
    let transcript = Transcript::decode(output.stdout.into()).unwrap();
    assert_eq!(inputs(&transcript), ["", "other"]);
    assert!(matches!(
        &transcript.events[..],
        [.., Event::Pause { .. }, Event::Data { connection: 0, bytes }] if bytes.is_empty()
    ));
}

#[test]
fn input_that_was_rewound_is_left_out() {
    let mut server = Server::ledger("loop");
    let mut attacker = server.connect();
    attacker.ask("add ok");
    attacker.send("overrun");
    assert_eq!(server.contained(), How::Rewound);
    assert_eq!(inputs(&server.connect().transcript()), ["add ok\n", "record\n"]);
}

#[test]
fn datagrams_pauses_back_ends_and_plaintext_are_recorded() {
    let program =
        build("echoes", Language::C, &["echoes.c", "-O2", "-D_FORTIFY_SOURCE=2", "-lssl"]);
    let output = Command::new(program).output().unwrap();
    assert!(output.status.success());
    let mut events = Transcript::decode(output.stdout.into()).unwrap().events;
    assert!(events.iter().any(|event| matches!(event, Event::Pause { ns } if *ns >= 2_000_000)));
    events.retain(|event| !matches!(event, Event::Pause { .. }));
    let data = |connection, bytes: &'static str| Event::Data { connection, bytes: bytes.into() };
    let datagram =
        |peer, bytes: &'static str| Event::Datagram { peer, listener: 1, bytes: bytes.into() };
    let expected = [
        datagram(0, "one"),
        datagram(1, "two"),
        Event::Datagram { peer: 2, listener: Event::UNBOUND, bytes: "reply".into() },
        datagram(0, "three"),
        datagram(2, "four"),
        Event::Dial { connection: 3, tls: false },
        Event::Open { connection: 4, listener: 1, tls: false },
        data(4, "request"),
        data(3, "answer"),
        Event::Close { connection: 3 },
        Event::Open { connection: 5, listener: 0, tls: true },
        Event::Random { bytes: b"cordon note 1v\x01\0\0"[..].into() },
        data(5, "secret"),
        data(5, "more"),
    ];
    assert_eq!(events, expected);
}

#[test]
fn a_program_may_define_a_wrapped_name_or_link_openssl_statically() {
    let libraries = ["-l:libssl.a", "-l:libcrypto.a"];
    let arguments = [&["echoes.c", "-O2", "-DOWN_NAMES"][..], &libraries].concat();
    let output = Command::new(build("static-echoes", Language::C, &arguments)).output().unwrap();
    assert!(output.status.success());
    Transcript::decode(output.stdout.into()).unwrap();
}

#[test]
fn input_that_was_only_peeked_at_is_recorded_once_and_can_be_rewound_to() {
    let mut server = Server::start(&PEEKS, &[]);
    assert_eq!(server.connect().ask("hello"), "ok");
    assert_eq!(server.attack("!"), (String::new(), How::Rewound));
    let transcript = server.connect().transcript();
    assert_eq!(inputs(&transcript), ["hello\n", "", "record\n"]);
    // A replay would give the server each piece of a request by itself.
    let pieces = transcript.events.iter().filter(|event| matches!(event, Event::Data { .. }));
    assert_eq!(pieces.count(), 2);
}

#[test]
fn a_datagram_that_faults_after_a_peek_is_dropped() {
    let mut server = Server::start(&PEEKS, &["datagrams"]);
    server.port = server.line().parse().unwrap();
    let (socket, mut reply) = (server.datagrams(), [0; 32]);
    socket.send(b"!").unwrap();
    assert_eq!(server.contained(), How::Rewound);
    socket.send(b"hello").unwrap();
    let length = socket.recv(&mut reply).unwrap();
    assert_eq!(&reply[..length], b"hello");
}

#[test]
fn a_stream_on_a_connection_takes_wide_characters_and_can_be_reopened() {
    let program = build("wide", Language::C, &["wide.c", "-O2"]);
    for way in ["bytes", "wide", "reopened"] {
        let server = Server::start(&program, &[way]);
        for _ in 0..3 {
            assert_eq!(server.connect().ask(""), "hello", "{way}");
        }
    }
}
