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

/// `journal/bug-freed-block-is-shown.md` describes this bug.
#[test]
#[should_panic(expected = "contain-2: the attacker gets a freed block")]
fn a_thread_that_did_not_read_the_request_sends_nothing_of_a_freed_block() {
    let (reply, _) = Server::start(&NOTES, &[]).attack("show");
    assert!(!reply.contains("secret"), "contain-2: the attacker gets a freed block");
}
