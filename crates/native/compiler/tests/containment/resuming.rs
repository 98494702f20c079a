//! A loop that began while its server was dormant contains faults as well as one that began armed.

use std::path::PathBuf;
use std::sync::LazyLock;

use cordon_compiler::Language;

use crate::rig::{How, Server, build};

static DORMANT: LazyLock<PathBuf> =
    LazyLock::new(|| build("dormant", Language::C, &["dormant.c", "-O2"]));

/// How the attack was contained, and the count of requests after one before it and one after it.
fn outcome(attack: &str) -> (How, String) {
    let mut server = Server::start(&DORMANT, &[]);
    assert_eq!(server.connect().ask("b 0"), "1");
    let (replies, how) = server.attack(attack);
    assert!(replies.is_empty() && how != How::WorkerEnded, "{replies:?}, {how:?}");
    (how, server.connect().ask("a 23"))
}

#[test]
fn a_request_that_was_parsed_with_sscanf_is_undone() {
    assert_eq!(outcome("b 24"), (How::Rewound, "2".into()));
    assert_eq!(outcome("s 24 -7"), (How::Rewound, "2".into()), "what it stored is put back");
}

#[test]
fn a_request_is_undone_while_it_holds_a_lock_that_processes_share() {
    assert_eq!(outcome("i 24"), (How::Rewound, "2".into()));
}

#[test]
fn once_that_lock_is_released_its_work_stands_and_an_aligned_array_grows() {
    assert_eq!(outcome("a 24"), (How::RanOn, "3".into()));
}

#[test]
fn a_worker_survives_an_overrun_of_a_global_after_work_that_cannot_be_undone() {
    let mut server = Server::start(&DORMANT, &[]);
    assert_eq!(server.connect().ask("g 23"), "1");
    assert_eq!(server.attack("i 24").1, How::Rewound);
    assert_eq!(server.attack("g 24"), (String::new(), How::RanOn));
    assert_eq!(server.connect().ask("g 23"), "3");
}
