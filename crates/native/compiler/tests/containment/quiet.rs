//! An armed server checks only near its signed bug, and the very first attack ends as it would if it checked everywhere.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use cordon_compiler::Language;

use crate::rig::{Client, How, Server, build};

/// A server that can become quiet does so within this many turns of its loop.
const TURNS: usize = 100;

static QUIET: LazyLock<PathBuf> =
    LazyLock::new(|| build("quiet", Language::C, &["quiet.c", "-O2"]));

/// The name that a detector gives to the fault of the last of these requests.
fn name_of(requests: &[&str]) -> String {
    let mut detector = Server::start(&QUIET, &[]);
    let (attack, earlier) = requests.split_last().unwrap();
    let mut client = detector.connect();
    ["a"].iter().chain(earlier).for_each(|request| _ = client.ask(request));
    client.send(attack);
    detector.contained();
    detector.connect().ask("?")
}

struct Guarded {
    server: Server,
    bystander: Client,
}

impl Guarded {
    fn dormant(program: &Path, name: &str) -> Self {
        let server = Server::start(program, &Vec::from_iter(name.split(' ')));
        Self { bystander: server.connect(), server }
    }

    fn armed(name: &str) -> Self {
        let mut guarded = Self::dormant(&QUIET, name);
        guarded.ask("a");
        guarded
    }

    fn ask(&mut self, request: &str) -> String {
        self.bystander.ask(request)
    }

    fn becomes_quiet(&mut self) -> bool {
        (0..TURNS).any(|_| self.ask("p").starts_with("quiet"))
    }

    fn attack(&mut self, attack: &str) -> How {
        let mut attacker = self.server.connect();
        attacker.send(attack);
        self.server.contained()
    }

    /// The attack is stopped, and the bystander is still served.
    #[track_caller]
    fn stops(&mut self, attack: &str) -> How {
        let how = self.attack(attack);
        assert_ne!(how, How::WorkerEnded, "{attack}");
        self.ask("p");
        how
    }
}

#[test]
fn the_first_attack_on_a_quiet_server_is_undone() {
    // These have the signature's site and object, its site alone, and its object alone.
    let both = [("s 24", "s 30"), ("h 24", "h 30"), ("u 24", "u 24")];
    let one = [("h 24", "o 24"), ("h 24", "s 24"), ("h 24", "n 24"), ("h 24", "f 1")];
    for (signed, attack) in both.into_iter().chain(one) {
        let mut guarded = Guarded::armed(&name_of(&[signed]));
        assert!(guarded.becomes_quiet(), "{signed}");
        assert_eq!(guarded.stops(attack), How::Rewound, "{attack}");
        assert!(guarded.ask("p").ends_with(" 0"), "{attack} has left a change");
    }
}

#[test]
fn a_running_function_is_checked_once_a_thread_or_a_jump_brings_it_a_named_block() {
    for attack in ["b 24", "j 24"] {
        let mut guarded = Guarded::armed(&name_of(&["h 24"]));
        assert!(guarded.becomes_quiet());
        guarded.attack(attack);
    }
}

#[test]
fn a_quiet_server_checks_no_other_site() {
    let mut guarded = Guarded::armed(&name_of(&["h 24"]));
    assert!(guarded.becomes_quiet());
    assert_eq!(guarded.ask("g 24"), "quiet 0");
    guarded.ask("o 23");
    assert_eq!(guarded.ask("p"), "quiet 0", "a named site alone leaves it quiet");
}

#[test]
fn a_legitimate_request_near_the_bug_makes_the_server_alert_only_for_a_while() {
    let mut guarded = Guarded::armed(&name_of(&["h 24"]));
    for _ in 0..3 {
        assert!(guarded.becomes_quiet());
        guarded.ask("h 23");
        assert_eq!(guarded.ask("p"), "alert 0");
    }
}

#[test]
fn a_server_is_alert_while_a_named_block_lives_even_if_that_is_older_than_the_signature() {
    let name = name_of(&["h 24"]);
    for requests in [["a", "k"], ["k", "a"]] {
        let mut guarded = Guarded::dormant(&QUIET, &name);
        requests.iter().for_each(|request| _ = guarded.ask(request));
        assert!(!guarded.becomes_quiet());
        guarded.ask("d");
        assert!(guarded.becomes_quiet());
        guarded.ask("k");
        assert!(!guarded.becomes_quiet());
        guarded.stops("w 24");
    }
}

#[test]
fn a_server_stays_alert_once_it_has_freed_a_block_that_a_use_after_free_names() {
    let mut guarded = Guarded::armed(&name_of(&["k", "d", "w 1"]));
    assert!(guarded.becomes_quiet());
    guarded.ask("h 0");
    assert!(!guarded.becomes_quiet());
    ["k", "d"].iter().for_each(|request| _ = guarded.ask(request));
    guarded.stops("r 1");
}

#[test]
fn a_server_is_alert_while_another_thread_has_a_named_array() {
    let mut guarded = Guarded::armed(&name_of(&["t", "l 24"]));
    guarded.ask("t");
    assert!(!guarded.becomes_quiet());
    guarded.ask("e");
    assert!(guarded.becomes_quiet());
}

#[test]
fn a_hooks_command_is_undone_though_it_began_while_the_server_was_quiet() {
    let mut guarded = Guarded::armed(&name_of(&["c 24"]));
    guarded.ask("c 0");
    assert!(guarded.becomes_quiet());
    guarded.stops("c 24");
    assert_eq!(guarded.ask("p"), "alert 1");
}

#[test]
fn a_named_global_keeps_a_server_alert() {
    assert!(!Guarded::armed(&name_of(&["g 24"])).becomes_quiet());
}

#[test]
fn a_file_with_no_quiet_copies_is_always_checked() {
    let program = build("always-alert", Language::C, &["quiet.c", "-O2", "-fcordon-always-alert"]);
    let mut guarded = Guarded::dormant(&program, &name_of(&["h 24"]));
    guarded.ask("a");
    assert!(guarded.becomes_quiet());
    assert_eq!(guarded.stops("g 24"), How::Rewound);
}

#[test]
fn a_quiet_server_can_be_disarmed_and_armed_again() {
    let mut guarded = Guarded::armed(&name_of(&["s 24"]));
    assert!(guarded.becomes_quiet());
    guarded.ask("z");
    assert_eq!(guarded.ask("s 24"), "alert 0", "it is dormant, and so checks nothing");
    guarded.ask("a");
    guarded.stops("s 24");
}

#[test]
fn a_gate_does_not_hide_that_a_function_only_frees_its_block() {
    assert_eq!(Guarded::armed("").stops("x"), How::RanOn);
}

#[test]
fn an_unknown_option_of_cordon_is_refused_by_name() {
    let error =
        cordon_compiler::command(Language::C, Path::new("."), &["-fcordon-quite"]).unwrap_err();
    assert!(error.to_string().contains("no option -fcordon-quite"), "{error}");
}

#[test]
fn an_idle_thread_does_not_keep_a_server_alert() {
    let mut guarded = Guarded::dormant(&QUIET, &name_of(&["h 24"]));
    guarded.ask("i");
    // The last thread may still be on its way to its wait.
    assert!((0..1000).any(|_| guarded.becomes_quiet()));
}
