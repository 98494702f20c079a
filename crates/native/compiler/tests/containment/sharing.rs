//! Containment harms neither another thread's work, nor a client or a file that had no part in the fault.

use crate::rig::{How, NEIGHBOURS, Server};

/// The server's state once it has contained an attack, which must have got `replies`.
#[track_caller]
fn state_after(attack: &str, replies: &str) -> String {
    let mut server = Server::start(&NEIGHBOURS, &[]);
    assert_eq!(server.attack(attack), (replies.into(), How::Rewound), "{attack}");
    assert_eq!(server.line(), "done");
    server.connect().ask("lock unlock write-lock rw-unlock get")
}

#[test]
fn another_threads_write_to_a_local_variable_survives() {
    for attack in ["add visit overrun", "add visit overrun-later"] {
        assert!(state_after(attack, "").starts_with("total=0 visits=1 "), "{attack}");
    }
}

#[test]
fn an_atomic_store_is_undone_only_if_no_other_has_replaced_it() {
    assert!(state_after("set-level overrun", "").contains("level=0"));
    assert!(state_after("set-level raise-level overrun", "").contains("level=2"));
}

/// The neighbour looks once before the work is acknowledged, and then in each repeated run.
#[test]
fn no_thread_sees_acknowledged_work_undone_while_it_is_done_again() {
    for answered in ["look lock add unlock ok", "read write-lock add rw-unlock ok"] {
        let state = state_after(&format!("{answered}\noverrun"), "ok\n");
        assert_eq!(state, "total=1 visits=0 level=0 sightings=1 signals=0", "{answered}");
    }
}

#[test]
fn a_threads_own_releases_of_other_locks_do_not_prevent_its_rewind() {
    assert!(state_after("lock add unlock glance overrun", "").starts_with("total=0 "));
}

#[test]
fn after_a_fault_among_several_locks_threads_take_turns() {
    let mut server = Server::start(&NEIGHBOURS, &[]);
    for rest in ["write-lock add rw-unlock", "look"] {
        assert_eq!(server.attack(&format!("lock add unlock {rest} overrun")).1, How::Rewound);
        assert_eq!(server.line(), "done");
    }
    assert!(server.connect().ask("lock unlock get").starts_with("total=0 "));
}

#[test]
fn a_signal_waits_until_acknowledged_work_has_been_done_again() {
    let state = state_after("again-signal add ok\noverrun", "ok\n");
    assert_eq!(state, "total=1 visits=0 level=0 sightings=0 signals=1");
}

#[test]
fn disarming_waits_until_acknowledged_work_has_been_done_again() {
    assert!(
        state_after("again-disarm lock add unlock ok\noverrun", "ok\n").starts_with("total=1 ")
    );
}

/// Another thread may begin to disarm the program between a fault's judgement and its containment.
#[test]
fn a_revocation_that_overtakes_a_stopped_fault_does_not_end_the_worker() {
    assert_eq!(Server::start(&NEIGHBOURS, &[]).connect().ask("wind-down overrun ok"), "ok");
}

#[test]
fn a_direct_read_of_a_file_works_while_stores_are_logged() {
    assert_eq!(Server::start(&NEIGHBOURS, &[]).connect().ask("direct"), "ok");
}

#[test]
fn a_file_that_gets_a_dropped_clients_number_can_be_written() {
    let mut server = Server::start(&NEIGHBOURS, &["close-barely"]);
    assert_eq!(server.attack("overrun").1, How::Rewound);
    assert_eq!(server.line(), "done");
}

#[test]
fn a_client_that_gets_the_offenders_number_is_not_dropped() {
    let mut server = Server::start(&NEIGHBOURS, &["close-early"]);
    server.connect().ask("ok");
    let mut innocent = server.connect();
    assert_eq!((server.contained(), server.line()), (How::RanOn, "done".into()));
    assert_eq!(innocent.ask("ok"), "ok");
}

#[test]
fn a_reply_on_an_inherited_standard_output_is_not_sent_twice() {
    let output = Server::start(&NEIGHBOURS, &["output"]).connect().rest();
    assert_eq!(output.matches("ok").count(), 1, "{output}");
}

/// The server's bounded waits never run out, so one that could end in no other way would hang it.
#[test]
fn no_thread_waits_for_the_commit_of_one_that_needs_its_lock() {
    for takes_turns in [false, true] {
        let mut server = Server::start(&NEIGHBOURS, &[]);
        if takes_turns {
            let (_, how) = server.attack("lock add unlock write-lock add rw-unlock overrun");
            assert_eq!(how, How::Rewound);
        }
        let (mut holder, mut claimant) = (server.connect(), server.connect());
        assert_eq!(holder.ask("lock ok"), "ok");
        assert_eq!(claimant.ask("write-lock add rw-unlock ok lock unlock"), "ok");
        assert_eq!(holder.ask("write-lock rw-unlock unlock ok"), "ok");
    }
}

#[test]
fn no_thread_waits_for_the_commit_of_one_that_waits_for_its_client() {
    let server = Server::start(&NEIGHBOURS, &[]);
    let (mut silent, mut other) = (server.connect(), server.connect());
    silent.send("lock add unlock");
    while other.ask("lock unlock get").starts_with("total=0 ") {}
}
