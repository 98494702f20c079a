//! Runs the programs whose scenes play both a server and its clients. `scene.h` describes them.

use std::process::Command;

use cordon_compiler::Language;

use crate::rig::{build, compile};

const MODULE: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/containment-module.so");

fn play_all(language: Language, source: &str) {
    play_all_with(language, source, &[]);
}

fn play_all_with(language: Language, source: &str, options: &[&str]) {
    let arguments = [options, &[source, "-O1", "-w", "-x", "c", "namesake.c"]].concat();
    let program = build(&[&[source], options].concat().concat(), language, &arguments);
    let scenes = String::from_utf8(Command::new(&program).output().unwrap().stdout).unwrap();
    let failure = |scene| {
        let faults = tempfile::NamedTempFile::new().unwrap();
        let play = |level: Option<&str>| {
            let folder = tempfile::tempdir().unwrap();
            let mut command = Command::new(&program);
            command.arg(scene).env("MODULE", MODULE).env("RIG_FAULTS", faults.path());
            command.envs(level.map(|it| ("RIG_LEVEL", it)));
            let played = command.current_dir(&folder).output().unwrap();
            let complaint = String::from_utf8_lossy(&played.stderr);
            (!played.status.success())
                .then(|| format!("\n{scene}, {level:?}: {}: {}", played.status, complaint.trim()))
        };
        // Some scenes need a detector. The others must pass under their faults' signatures at either level.
        play(None).or_else(|| play(Some("quiet")).filter(|_| play(Some("alert")).is_none()))
    };
    let failures = String::from_iter(scenes.lines().filter_map(failure));
    assert!(!scenes.is_empty() && failures.is_empty(), "{failures}");
}

#[test]
fn a_rewind_crosses_nothing_that_others_have_seen() {
    play_all(Language::C, "commits.c");
}

#[test]
fn work_that_follows_its_reply_is_never_lost() {
    play_all(Language::C, "replies.c");
}

#[test]
fn a_change_that_was_seen_with_no_lock_stays() {
    play_all(Language::C, "sightings.c");
}

#[test]
fn a_call_of_the_c_library_is_undone_or_commits() {
    compile(Language::C, &["module.c", "-O1", "-shared", "-fPIC", "-o", MODULE]);
    play_all(Language::C, "calls.c");
}

#[test]
fn a_call_of_the_cpp_library_is_undone_or_commits() {
    play_all(Language::Cxx, "objects.cpp");
}

#[test]
fn a_scan_or_a_line_is_undone_with_its_request() {
    play_all(Language::C, "scans.c");
}

#[test]
fn a_remedy_ends_with_its_request() {
    play_all(Language::C, "remedies.c");
}

#[test]
fn only_the_attacker_is_dropped_or_named() {
    play_all(Language::C, "owners.c");
}

#[test]
fn an_atomic_operation_is_undone_if_nobody_else_could_see_it() {
    play_all(Language::C, "atomics.c");
}

#[test]
fn a_worker_for_one_client_is_asked_to_give_up_an_attack_only_if_its_owner_allows() {
    play_all_with(Language::C, "dedicated.c", &["-fcordon-end-workers", "-DMAY_END"]);
    play_all_with(Language::C, "dedicated.c", &["-fcordon-end-workers=now", "-DENDS_NOW"]);
    play_all(Language::C, "dedicated.c");
}

#[test]
fn only_a_teardown_skips_a_store_through_null() {
    play_all(Language::C, "teardown.c");
}

mod known_bugs {
    use std::path::PathBuf;
    use std::sync::LazyLock;

    use super::*;

    static LIMITS: LazyLock<PathBuf> =
        LazyLock::new(|| build("limits", Language::C, &["limits.c", "-O1", "-w"]));

    fn survives_trigger(scene: &str) -> bool {
        let status = |variable| {
            Command::new(&*LIMITS).arg(scene).env(variable, "1").output().unwrap().status
        };
        assert!(status("CONTROL").success());
        let triggered = status("TRIGGER");
        assert!(matches!(triggered.code(), Some(0 | 2)), "{triggered}");
        triggered.success()
    }

    #[test]
    #[should_panic(expected = "contain-9: a seen store is undone")]
    fn a_count_that_another_thread_has_seen_stays() {
        assert!(
            survives_trigger("a_count_that_another_thread_has_seen_stays"),
            "contain-9: a seen store is undone"
        );
    }

    #[test]
    #[should_panic(expected = "undo-18: a thread waits")]
    fn nobody_waits_for_a_free_lock() {
        assert!(survives_trigger("nobody_waits_for_a_free_lock"), "undo-18: a thread waits");
    }

    #[test]
    #[should_panic(expected = "contain-10: a freed block steers the request")]
    fn no_branch_depends_on_a_freed_block() {
        assert!(
            survives_trigger("no_branch_depends_on_a_freed_block"),
            "contain-10: a freed block steers the request"
        );
    }

    #[test]
    #[should_panic(expected = "contain-11: the attack is served")]
    fn an_attack_in_a_later_turn_is_dropped() {
        assert!(
            survives_trigger("an_attack_in_a_later_turn_is_dropped"),
            "contain-11: the attack is served"
        );
    }

    #[test]
    #[should_panic(expected = "contain-12: the reader is dropped")]
    fn a_stored_attack_costs_its_reader_nothing() {
        assert!(
            survives_trigger("a_stored_attack_costs_its_reader_nothing"),
            "contain-12: the reader is dropped"
        );
    }

    #[test]
    #[should_panic(expected = "undo-12: the request runs on")]
    fn a_request_that_a_library_has_read_is_undone() {
        assert!(
            survives_trigger("a_request_that_a_library_has_read_is_undone"),
            "undo-12: the request runs on"
        );
    }

    #[test]
    #[should_panic(expected = "undo-27: every try is failed")]
    fn a_back_end_is_not_failed_for_ever() {
        assert!(
            survives_trigger("a_back_end_is_not_failed_for_ever"),
            "undo-27: every try is failed"
        );
    }

    #[test]
    #[should_panic(expected = "undo-121: the worker ends")]
    fn a_consumer_outlives_frequent_attacks() {
        assert!(
            survives_trigger("a_consumer_outlives_frequent_attacks"),
            "undo-121: the worker ends"
        );
    }

    #[test]
    #[should_panic(expected = "undo-122: the client is dropped")]
    fn a_heartbeat_after_a_glance_is_no_reply() {
        assert!(
            survives_trigger("a_heartbeat_after_a_glance_is_no_reply"),
            "undo-122: the client is dropped"
        );
    }

    #[test]
    #[should_panic(expected = "undo-267: the job is given up")]
    fn an_earlier_job_is_not_given_up_for_an_attack() {
        assert!(
            survives_trigger("an_earlier_job_is_not_given_up_for_an_attack"),
            "undo-267: the job is given up"
        );
    }

    #[test]
    #[should_panic(expected = "contain-6: the last client is dropped")]
    fn a_bystander_that_was_peeked_at_is_not_dropped() {
        assert!(
            survives_trigger("a_bystander_that_was_peeked_at_is_not_dropped"),
            "contain-6: the last client is dropped"
        );
    }
}
