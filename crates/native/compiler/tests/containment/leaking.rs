//! A stopped request neither passes on a freed block's bytes, nor acts on others in their place.

use std::path::PathBuf;
use std::sync::LazyLock;

use cordon_compiler::Language;

use crate::rig::{How, Server, build, build_in};

static NOTES: LazyLock<PathBuf> =
    LazyLock::new(|| build("notes", Language::C, &["notes.c", "allocator.c", "-O2"]));
static JOBS: LazyLock<PathBuf> = LazyLock::new(|| build("jobs", Language::C, &["jobs.c", "-O2"]));
const ENDED: (String, How) = (String::new(), How::WorkerEnded);

#[test]
fn a_datagram_that_reads_a_freed_block_gets_no_reply_but_its_senders_next_does() {
    for call in ["sendto", "sendmsg"] {
        let mut server = Server::start(&NOTES, &[call]);
        server.port = server.line().parse().unwrap();
        let (socket, mut reply) = (server.datagrams(), [0; 32]);
        socket.send(b"show logic").unwrap();
        assert_eq!(server.contained(), How::RanOn);
        socket.send(b"hello").unwrap();
        let length = socket.recv(&mut reply).unwrap();
        assert_eq!(str::from_utf8(&reply[..length]), Ok("ok\n"), "{call}");
        socket.send(b"show the text").unwrap();
        assert_eq!(server.exit_code(), Some(86));
    }
}

/// A server that is fully armed, and one that has only the bug's signature.
fn servers() -> [Server; 2] {
    let armed = Server::start(&NOTES, &[]);
    armed.connect().ask("show logic");
    armed.connect().ask("name the fault");
    [Server::start(&NOTES, &[]), armed]
}

#[test]
fn no_way_of_copying_a_freed_block_or_one_that_was_freed_with_it_gets_what_it_held() {
    for way in ["text", "note", "number", "hex", "moved", "copy"] {
        for mut server in servers() {
            assert_eq!(server.attack(&format!("show {way}")).0, "", "{way}");
            assert_eq!(server.exit_code(), Some(86), "{way}");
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
    assert_eq!(server.attack("after a job"), ("ok\n".into(), How::RanOn));
}

#[test]
fn a_second_free_is_skipped_even_if_the_blocks_bytes_are_gone() {
    let mut server = Server::start(&NOTES, &[]);
    assert_eq!(server.attack("free twice"), ("ok\n".into(), How::RanOn));
    assert_eq!(server.connect().ask("hello"), "ok");
}

#[test]
fn a_second_release_is_skipped_even_if_the_blocks_bytes_are_gone() {
    for way in ["r0", "r1", "r2", "r8"] {
        let mut server = Server::start(&NOTES, &[]);
        assert_eq!(server.attack(way), ("1\n".into(), How::RanOn), "{way}");
        server.connect().ask("name the fault");
        assert_eq!(server.attack(way), ("1\n".into(), How::RanOn), "{way}");
    }
}

#[test]
fn a_second_release_is_not_skipped_while_its_caller_holds_a_lock() {
    for lock in ["m", "w", "p", "t", "a"] {
        assert_eq!(Server::start(&NOTES, &[]).attack(&format!("r9{lock}")), ENDED, "{lock}");
    }
    for way in ["r9-m", "r9-w", "r9-p", "r9-t", "r9+"] {
        assert_eq!(Server::start(&NOTES, &[]).attack(way), ("1\n".into(), How::RanOn), "{way}");
    }
}

#[test]
fn a_second_release_runs_if_the_block_still_has_its_bytes() {
    assert_eq!(Server::start(&NOTES, &[]).attack("r2 soon"), ("2\n".into(), How::RanOn));
}

#[test]
fn a_freed_header_may_be_read_to_free_its_block_through_another_files_function() {
    assert_eq!(Server::start(&NOTES, &[]).attack("discard twice"), ("ok\n".into(), How::RanOn));
}

#[test]
fn a_function_that_does_more_than_release_its_block_is_not_skipped() {
    for way in ["r3", "r4", "r5", "r6", "r7"] {
        assert_eq!(Server::start(&NOTES, &[]).attack(way), ENDED, "{way}");
    }
}

#[test]
fn a_signature_that_names_only_the_site_covers_the_block_and_all_that_it_leads_to() {
    let mut server = Server::start(&NOTES, &[]);
    assert_eq!(server.connect().ask("late"), "two sites");
    server.connect().ask("only the site");
    assert_eq!(server.connect().ask("late"), "one site");
    assert_eq!(server.attack("late note").0, "");
    assert_eq!(server.exit_code(), Some(86));
}

#[test]
fn such_a_signature_covers_as_much_on_a_detector_and_in_a_pool() {
    let program = build_in("pooled", "headers", Language::C, &["headers.c", "-O2"]);
    for role in ["detector", "ordinary"] {
        let server = Server::start(&program, &[]);
        assert_eq!(server.connect().ask("late"), "oo");
        server.connect().ask(role);
        assert_eq!(server.connect().ask("late"), "ss", "{role}");
    }
}

#[test]
fn a_second_clean_up_finds_a_freed_array_of_pointers_empty() {
    let mut server = Server::start(&NOTES, &[]);
    assert_eq!(server.attack("empty twice"), ("ok\n".into(), How::RanOn));
    assert_eq!(server.connect().ask("hello"), "ok");
}

#[test]
fn a_copy_past_its_source_goes_ahead_only_if_that_can_grow() {
    assert_eq!(Server::start(&NOTES, &[]).attack("cs 99"), ("8\n".into(), How::RanOn));
    for request in ["ch 9", "ch 100000", "cs 100000", "ch 100001"] {
        assert_eq!(Server::start(&NOTES, &[]).attack(request), ENDED, "{request}");
    }
}

#[test]
fn a_copy_past_its_source_that_goes_ahead_unsigned_shows_no_other_block() {
    assert_eq!(Server::start(&NOTES, &[]).connect().ask("unsigned"), "200 0");
    assert_eq!(Server::start(&NOTES, &[]).connect().ask("given up"), "1000");
}

#[test]
fn a_number_in_a_freed_block_does_not_show_in_a_quotient_or_a_length() {
    for request in ["divide", "greet"] {
        assert_eq!(Server::start(&JOBS, &[]).attack(request), ENDED, "{request}");
    }
}

#[test]
fn a_zero_that_a_freed_block_already_held_may_be_passed_on() {
    assert_eq!(Server::start(&JOBS, &[]).attack("zero"), ("0\n".into(), How::RanOn));
}

#[test]
fn a_password_that_is_copied_with_its_freed_struct_is_not_empty() {
    assert_eq!(Server::start(&JOBS, &[]).attack("log in"), ENDED);
}

mod known_bugs {
    use super::*;

    /// Whether the client that waits behind this request is served.
    fn outlives(request: &str) -> bool {
        let server = Server::start(&NOTES, &[]);
        let (mut attacker, mut next) = (server.connect(), server.connect());
        next.send("hello");
        attacker.send(request);
        next.rest() == "ok\n"
    }

    #[test]
    #[should_panic(expected = "contain-1: every refused read ends its worker")]
    fn a_worker_outlives_a_read_that_is_refused() {
        assert!(outlives("show logic") && outlives("cs 99"));
        let freed =
            ["text", "note", "number", "hex", "moved", "copy"].map(|it| format!("show {it}"));
        let mut reads = freed.iter().map(String::as_str).chain(["ch 9", "ch 100000", "cs 100000"]);
        assert!(reads.any(outlives), "contain-1: every refused read ends its worker");
    }
}
