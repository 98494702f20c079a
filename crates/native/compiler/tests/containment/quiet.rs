//! A server that is compiled with `-fcordon-quiet` runs plain code while it is far from its signed bug, and still stops the
//! very first attack.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use cordon_compiler::Language;

use crate::rig::{Client, How, Server, build, compile};

/// A server that can become quiet does so within this many turns of its loop.
const TURNS: usize = 100;

static QUIET: LazyLock<PathBuf> =
    LazyLock::new(|| build("quiet", Language::C, &["quiet.c", "-O2", "-fcordon-quiet"]));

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

    /// The attack is stopped, and the bystander is still served.
    #[track_caller]
    fn stops(&mut self, attack: &str) -> How {
        let mut attacker = self.server.connect();
        attacker.send(attack);
        let how = self.server.contained();
        assert_ne!(how, How::WorkerEnded, "{attack}");
        assert!(self.ask("p").starts_with("alert"));
        how
    }
}

#[test]
fn the_first_attack_on_a_quiet_server_is_stopped() {
    // The last has the signature's site, and another object.
    for (signed, attack) in [("s 24", "s 30"), ("h 24", "h 30"), ("h 24", "o 24")] {
        let mut guarded = Guarded::armed(&name_of(&[signed]));
        assert!(guarded.becomes_quiet(), "{signed}");
        guarded.stops(attack);
        assert!(!guarded.becomes_quiet(), "more attacks may follow");
    }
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
fn a_hook_undoes_a_command_that_began_while_the_server_was_quiet() {
    let mut guarded = Guarded::armed(&name_of(&["c 24"]));
    guarded.ask("c 0");
    assert!(guarded.becomes_quiet());
    assert_eq!(guarded.stops("c 24"), How::Recovered);
    assert_eq!(guarded.ask("p"), "alert 1");
}

#[test]
fn a_named_global_or_a_file_without_gates_keeps_a_server_alert() {
    assert!(!Guarded::armed(&name_of(&["g 24"])).becomes_quiet());

    let object = concat!(env!("CARGO_TARGET_TMPDIR"), "/containment-quiet.o");
    compile(Language::C, &["quiet.c", "-O2", "-fcordon-quiet", "-c", "-o", object]);
    let mut mixed =
        Guarded::dormant(&build("mixed-quiet", Language::C, &[object]), &name_of(&["h 24"]));
    mixed.ask("a");
    assert!(!mixed.becomes_quiet());
    assert_eq!(mixed.stops("h 24"), How::Rewound);
}

#[test]
fn a_quiet_server_can_be_disarmed_and_armed_again() {
    let mut guarded = Guarded::armed(&name_of(&["s 24"]));
    assert!(guarded.becomes_quiet());
    guarded.ask("z");
    guarded.ask("s 0");
    assert_eq!(guarded.ask("p"), "quiet 0", "no gate is left open");
    guarded.ask("a");
    guarded.stops("s 24");
}

#[test]
fn a_gate_does_not_hide_that_a_function_only_frees_its_block() {
    assert_eq!(Guarded::armed("").stops("x"), How::RanOn);
}

#[test]
fn the_rule_for_sites_stays_quiet_in_a_named_function_until_that_makes_a_named_block() {
    let program = build("quiet-sites", Language::C, &["quiet.c", "-O2", "-fcordon-quiet=sites"]);
    let mut guarded = Guarded::dormant(&program, &name_of(&["h 24"]));
    guarded.ask("a");
    assert!(guarded.becomes_quiet());
    guarded.ask("o 23");
    assert_eq!(guarded.ask("p"), "quiet 0");
    guarded.stops("h 30");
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
