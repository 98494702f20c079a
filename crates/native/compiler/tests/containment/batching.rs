//! A fault that follows reads from several clients costs only the one who caused it.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;
use std::sync::LazyLock;

use cordon_compiler::Language;

use crate::rig::{Client, How, Server, build};

static BATCHES: LazyLock<PathBuf> =
    LazyLock::new(|| build("batches", Language::C, &["batches.c", "-O2"]));

fn start(habits: &str) -> (Server, [Client; 4]) {
    let server = Server::start(&BATCHES, &[habits]);
    let clients = std::array::from_fn(|_| server.connect());
    (server, clients)
}

/// Has every client send a request, and returns the sorted replies of those who do not attack.
fn turn(clients: &mut [Client; 4], attackers: &[usize], attack: &str) -> Vec<usize> {
    (0..4).for_each(|at| clients[at].send(if attackers.contains(&at) { attack } else { "a 24" }));
    let others = (0..4).filter(|at| !attackers.contains(at));
    let mut replies = Vec::from_iter(others.map(|at| clients[at].line().parse().unwrap()));
    replies.sort_unstable();
    replies
}

#[test]
fn only_the_attackers_of_a_batch_are_undone_and_dropped() {
    let cases = [
        ("l", "a 40"),
        ("l", "w 0"),
        ("ld", "a 40"),
        ("lr", "w 0"),
        ("lh", "w 0"),
        ("lhd", "w 0"),
        ("lh", "a 40"),
        ("lhe", "a 40"),
    ];
    for (habits, attack) in cases {
        let (mut server, mut clients) = start(habits);
        let mut counts = 1..;
        for attackers in [&[0][..], &[1], &[], &[2], &[3], &[1, 3], &[0, 2], &[]] {
            eprintln!("{habits} {attack} {attackers:?}");
            let expected = Vec::from_iter(counts.by_ref().take(4 - attackers.len()));
            assert_eq!(turn(&mut clients, attackers, attack), expected);
            for &at in attackers {
                assert_eq!((clients[at].rest(), server.contained()), (String::new(), How::Rewound));
                clients[at] = server.connect();
            }
        }
    }
}

#[test]
fn the_others_are_answered_even_if_the_attack_cannot_be_undone() {
    for habits in ["", "d", "r", "h", "t", "td", "tl", "tr", "th"] {
        for attacker in 0..4 {
            eprintln!("{habits} {attacker}");
            let (mut server, mut clients) = start(habits);
            assert_eq!(turn(&mut clients, &[attacker], "a 40").len(), 3);
            assert_ne!(server.contained(), How::WorkerEnded);
        }
    }
}

#[test]
fn half_a_request_from_another_client_does_not_shield_an_attack_that_follows_a_reply() {
    for habits in ["e", "he", "hed"] {
        let (mut server, mut clients) = start(habits);
        clients[0].0.get_mut().write_all(b"a 2").unwrap();
        for (at, request) in [(1, "a 1\nw 0"), (2, "a 1"), (3, "a 1")] {
            clients[at].send(request);
        }
        assert_eq!(
            (clients[1].rest(), server.contained()),
            ("1\n".into(), How::Rewound),
            "{habits}"
        );
        assert_eq!([clients[2].line(), clients[3].line()], ["2", "3"]);
        for at in [0, 2, 3] {
            clients[at].send("4");
        }
        assert_eq!([0, 2, 3].map(|at| clients[at].line()), ["4", "5", "6"]);
    }
}

#[test]
fn a_request_is_answered_again_by_a_handler_that_reads_until_nothing_is_left() {
    for habits in ["ed", "hed", "thed"] {
        let (mut server, mut clients) = start(habits);
        assert_eq!(turn(&mut clients, &[0], "a 1\nw 0"), [2, 3, 4], "{habits}");
        assert_eq!((clients[0].rest(), server.contained()), ("1\n".into(), How::Rewound));
    }
}

#[test]
fn the_last_datagram_of_a_batch_is_answered_if_another_attacks() {
    let mut server = Server::start(&BATCHES, &["lu"]);
    server.port = server.line().parse().unwrap();
    let sockets = ["a 1\n", "a 40\n", "a 1\n", "a 1\n"].map(|request| {
        let socket = server.datagrams();
        socket.send(request.as_bytes()).unwrap();
        socket
    });
    assert_eq!(server.contained(), How::RanOn);
    assert_eq!(sockets[3].recv(&mut [0; 8]).unwrap(), 2);
}

#[test]
fn a_client_whose_request_takes_two_reads_is_not_dropped_for_an_earlier_attack() {
    for padding in [0, 100] {
        let (_server, mut clients) = start("thd");
        let last = format!("a 1{:padding$}", "");
        for (client, request) in clients.iter_mut().zip(["h 1", "a 1", "a 1", &last]) {
            client.send(request);
        }
        let is_answered = clients[3].0.get_ref().peek(&mut [0]).is_ok_and(|bytes| bytes > 0);
        assert!(is_answered, "the last client is dropped");
    }
}

#[test]
fn long_requests_are_answered_once_whichever_client_attacks() {
    for habits in ["d", "hd", "td", "thd", "lhd", "thdr"] {
        for attacker in 0..4 {
            eprintln!("{habits} {attacker}");
            let (_server, mut clients) = start(habits);
            for (at, client) in clients.iter_mut().enumerate() {
                client.send(&format!("{:200}", if at == attacker { "h 1" } else { "a 1" }));
            }
            let others = (0..4).filter(|&at| at != attacker);
            let counts =
                BTreeSet::<u8>::from_iter(others.map(|at| clients[at].line().parse().unwrap()));
            assert!(counts.len() == 3 && counts.last() <= Some(&4));
        }
    }
}
