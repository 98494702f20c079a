//! What a program is allowed to read in a freed block must not reach the attacker.

use std::path::PathBuf;
use std::sync::LazyLock;

use cordon_compiler::Language;

use crate::rig::{How, Server, build};

static NOTES: LazyLock<PathBuf> =
    LazyLock::new(|| build("notes", Language::C, &["notes.c", "-O2"]));

#[test]
fn a_datagram_that_reads_a_freed_block_gets_no_reply_but_its_senders_next_does() {
    for call in ["sendto", "sendmsg"] {
        let mut server = Server::start(&NOTES, &[call]);
        server.port = server.line().parse().unwrap();
        let (socket, mut reply) = (server.datagrams(), [0; 32]);
        socket.send(b"show").unwrap();
        assert_eq!(server.contained(), How::Quarantined);
        socket.send(b"hello").unwrap();
        let length = socket.recv(&mut reply).unwrap();
        assert_eq!(str::from_utf8(&reply[..length]), Ok("ok\n"), "{call}");
    }
}

#[test]
fn a_thread_that_did_not_read_the_request_sends_nothing_of_a_freed_block() {
    let mut server = Server::start(&NOTES, &[]);
    for request in ["show", "show by stream"] {
        assert_eq!(server.attack(request), (String::new(), How::Quarantined), "{request}");
        assert_eq!(server.connect().ask("hello"), "ok");
    }
}

#[test]
fn a_job_that_reads_a_freed_block_and_sends_nothing_costs_the_next_jobs_client_nothing() {
    let mut server = Server::start(&NOTES, &[]);
    assert_eq!(server.attack("hello after a job"), ("ok\n".into(), How::Quarantined));
}

/// `journal/bug-freed-block-is-shown.md` describes this bug.
#[test]
#[should_panic(expected = "contain-2: the attacker gets a freed block")]
fn a_reply_that_is_handed_to_another_thread_has_nothing_of_a_freed_block() {
    let (reply, _) = Server::start(&NOTES, &[]).attack("show and hand back");
    assert!(!reply.contains("secret"), "contain-2: the attacker gets a freed block");
}
