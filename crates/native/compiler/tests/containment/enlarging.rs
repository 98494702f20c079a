//! Arrays and blocks grow, or get stand-ins, when there is no read to rewind to.

use std::path::PathBuf;
use std::sync::LazyLock;

use cordon_compiler::Language;

use crate::rig::{How, Server, build};

static PROGRAMS: LazyLock<[PathBuf; 2]> = LazyLock::new(|| {
    ["-O1", "-O2"].map(|level| build(&format!("arrays{level}"), Language::C, &["arrays.c", level]))
});

static BLOCKS: LazyLock<PathBuf> =
    LazyLock::new(|| build("blocks", Language::C, &["blocks.c", "-O1"]));

#[test]
fn one_request_can_have_two_blocks_enlarged() {
    let mut server = Server::start(&BLOCKS, &[]);
    assert_eq!(server.attack("two"), (String::new(), How::RanOn));
    assert_eq!((server.contained(), server.connect().ask("hello")), (How::RanOn, "ok".into()));
}

#[test]
fn a_site_that_allocates_many_blocks_gets_at_most_32_mb_more() {
    let mut server = Server::start(&BLOCKS, &[]);
    assert_eq!((server.attack("many").1, server.line()), (How::RanOn, "31".into()));
}

#[test]
fn a_freed_block_does_not_lead_to_memory_that_someone_else_has_been_given() {
    let mut server = Server::start(&BLOCKS, &[]);
    for requests in [&["forget"][..], &["name the fault", "forget", "churn"]] {
        requests.iter().for_each(|request| assert_eq!(server.connect().ask(request), "ok"));
        assert_eq!(server.attack("use"), (String::new(), How::RanOn));
        assert_eq!(server.connect().ask("hello"), "ok");
    }
}

#[test]
fn a_block_whose_bytes_are_gone_may_be_read_only_to_free_it() {
    let mut server = Server::start(&BLOCKS, &[]);
    server.connect().ask("forget");
    server.attack("use");
    server.connect().ask("name the fault");
    for (attack, how) in [("discard", How::RanOn), ("log in", How::WorkerEnded)] {
        server.connect().ask("forget");
        server.connect().ask("churn");
        assert_eq!(server.attack(attack).0, "");
        if how == How::RanOn {
            assert_eq!(server.connect().ask("hello"), "ok");
        }
        while server.contained() != how {}
    }
}

#[test]
fn a_fault_after_a_contained_one_is_reported_without_other_clients_input() {
    let mut server = Server::start(&BLOCKS, &[]);
    server.connect().ask("forget");
    assert_eq!((server.attack("peek").1, server.line()), (How::RanOn, "its own".into()));
    server.connect().ask("report");
    assert_eq!(server.line(), "everyone's");
}

#[test]
fn the_array_grows_for_one_call_and_its_client_is_dropped() {
    for program in &*PROGRAMS {
        let mut server = Server::start(program, &[]);
        for way in ["c", "m", "f", "p"] {
            for length in [25, 8000] {
                let request = format!("{way} {length}");
                assert_eq!(server.attack(&request), (String::new(), How::RanOn), "{request}");
                assert_eq!(server.connect().ask(&format!("{way} 24")), "ok");
            }
        }
    }
}

#[test]
fn an_access_before_the_array_or_beyond_its_room_still_never_happens() {
    for program in &*PROGRAMS {
        for request in ["u 30", "m 40000", "c 40000", "p 10000"] {
            let mut server = Server::start(program, &[]);
            assert_eq!(server.attack(request).0, "");
            assert_eq!(server.exit_code(), Some(86), "{request}");
        }
    }
}

#[test]
fn the_end_of_one_inlined_call_does_not_end_anothers_array() {
    for program in &*PROGRAMS {
        assert_eq!(Server::start(program, &[]).connect().ask("t 24"), "ok");
    }
}

#[test]
fn the_room_does_not_exhaust_a_deep_stack_or_a_coroutines() {
    for program in &*PROGRAMS {
        let server = Server::start(program, &[]);
        for request in ["d 10000", "s 10", "s 10"] {
            assert_eq!(server.connect().ask(request), "ok");
        }
    }
}

#[test]
fn a_fortified_call_may_use_the_room() {
    let program = build("fortified", Language::C, &["arrays.c", "-O2", "-D_FORTIFY_SOURCE=2"]);
    let mut server = Server::start(&program, &[]);
    for request in ["m 60", "f 60"] {
        assert_eq!(server.attack(request), (String::new(), How::RanOn), "{request}");
        assert_eq!(server.connect().ask("m 24"), "ok");
    }
}
