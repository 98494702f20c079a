//! What a program is allowed to read in a freed block, or past an object, must not reach the attacker.

use std::path::PathBuf;
use std::sync::LazyLock;

use cordon_compiler::Language;

use crate::rig::{How, Server, build};

static NOTES: LazyLock<PathBuf> =
    LazyLock::new(|| build("notes", Language::C, &["notes.c", "-O2"]));
static JOBS: LazyLock<PathBuf> = LazyLock::new(|| build("jobs", Language::C, &["jobs.c", "-O2"]));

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

/// A server that is fully armed, and one that has only the bug's signature.
fn servers() -> [Server; 2] {
    let armed = Server::start(&NOTES, &[]);
    armed.connect().ask("show");
    armed.connect().ask("name the fault");
    [Server::start(&NOTES, &[]), armed]
}

#[test]
fn text_in_a_freed_block_or_in_one_that_was_freed_with_it_becomes_other_text() {
    for server in servers() {
        for request in ["show", "show note"] {
            let reply = server.connect().ask(request);
            assert!(reply != "SECRET" && reply.len() == "SECRET".len(), "{request}: {reply}");
        }
    }
}

#[test]
fn no_other_way_of_copying_a_freed_block_gets_what_it_held() {
    for server in servers() {
        for (way, reply) in [("number", "0"), ("hex", "0"), ("moved", ""), ("copy", "hello")] {
            assert_eq!(server.connect().ask(&format!("show {way}")), reply, "{way}");
        }
    }
}

#[test]
fn counts_comparisons_and_pointers_in_a_freed_block_still_work() {
    for server in servers() {
        assert_eq!(server.connect().ask("show logic"), "hello");
    }
}

#[test]
fn a_job_that_reads_a_freed_block_and_sends_nothing_costs_the_next_jobs_client_nothing() {
    let mut server = Server::start(&NOTES, &[]);
    assert_eq!(server.attack("after a job"), ("ok\n".into(), How::Quarantined));
}

#[test]
fn a_copy_gets_zeros_for_what_lies_past_its_source_unless_it_passes_its_destination_too() {
    let mut server = Server::start(&NOTES, &[]);
    for request in ["ch 9", "ch 100000", "cs 99", "cs 100000"] {
        assert_eq!(server.attack(request), ("8\n".into(), How::Quarantined), "{request}");
    }
    assert_eq!(server.attack("cp 8"), ("0\n".into(), How::Quarantined));
    assert_eq!(server.contained(), How::Quarantined);
    assert_eq!(server.attack("ch 100001"), (String::new(), How::WorkerEnded));
}

#[test]
fn a_shortened_copy_does_not_zero_the_next_jobs() {
    assert_eq!(Server::start(&JOBS, &[]).attack("copy"), ("hello\n".into(), How::Quarantined));
}

#[test]
fn a_divisor_in_a_freed_block_does_not_become_zero() {
    assert_eq!(Server::start(&JOBS, &[]).attack("divide"), ("25\n".into(), How::Quarantined));
}

#[test]
fn a_length_that_is_worked_out_from_a_freed_block_does_not_wrap_around() {
    assert_eq!(Server::start(&JOBS, &[]).attack("greet"), ("hello\n".into(), How::Quarantined));
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "contain-5: a wiped password equals an empty one")]
    fn a_password_that_is_copied_with_its_freed_struct_is_not_empty() {
        let (reply, how) = Server::start(&JOBS, &[]).attack("log in");
        assert!(how == How::Quarantined && !reply.is_empty());
        assert!(reply == "refused\n", "contain-5: a wiped password equals an empty one");
    }
}
