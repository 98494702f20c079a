//! A real server through `Program`: its evidence, its abstentions, and which signature decides a fault.

mod common;

use std::sync::LazyLock;

use cordon_native::{BugName, Class, Fault, Sides, SiteKey};
use cordon_sandbox::{BugId, Elsewhere, Error, Outcome, Program};

fn server() -> common::Loaded {
    common::load_server(include_str!("cases/tiny_server.c")).0
}

fn overflow(program: &Program, routine: u8) -> (Outcome, BugId) {
    let outcome = program.detect_request(&[routine, 20]).unwrap();
    let [bug] = outcome.bugs[..] else { panic!("{outcome:?}") };
    (outcome, bug)
}

#[test]
fn evidence_is_a_transcript_that_proves_exactly_its_own_name() {
    let program = server();
    let (outcome, bug) = overflow(&program, b'a');
    let evidence = outcome.evidence(b"a\x14").unwrap();
    assert!(program.proves(&evidence, bug).unwrap() && program.confirms(&evidence, bug).unwrap());
    assert!(!program.proves(&evidence, overflow(&program, b'b').1).unwrap());
    assert!(!program.proves(b"a\x14", bug).unwrap());
    // A client cannot pass off its bytes as a transcript. The server sees the `co` of its first line.
    assert_eq!(program.screen(&evidence).unwrap().bugs, program.screen(b"co").unwrap().bugs);
    assert!(!program.screen(b"co").unwrap().bugs.contains(&bug));

    let fault = program.fault(&evidence, bug).unwrap();
    assert_eq!((fault.kind, &*fault.function, fault.extent), ("heap-buffer-overflow", "store", 1));
    assert!(matches!(program.detect_request(&[0; 101]), Err(Error::TooLarge { .. })));
}

#[test]
fn a_replay_that_runs_out_of_time_abstains_and_is_not_clean() {
    let program = server();
    let endless = program.screen(b"l\0").unwrap();
    assert!(endless.is_unfinished() && endless.bugs.is_empty());
    let (evidence, bug) = (endless.evidence(b"l\0").unwrap(), overflow(&program, b'a').1);
    assert!(matches!(program.confirms(&evidence, bug), Err(Error::Abstained(_))));
}

#[test]
fn a_signature_decides_the_variants_at_its_site_and_on_its_object_unless_their_own_is_revoked() {
    let program = server();
    let signature = overflow(&program, b'a').1;
    let decided = |routine, known: &[(BugId, bool)]| {
        let (mut outcome, _) = overflow(&program, routine);
        outcome.match_signatures(
            || known.iter().map(|it| it.0).collect(),
            |bug| known.contains(&(bug, true)),
        );
        (outcome.covered().next().map(|(_, by)| by), outcome.reportable.len())
    };
    assert_eq!(decided(b'b', &[(signature, true)]), (Some(signature), 0));
    assert_eq!(decided(b'c', &[(signature, true)]), (Some(signature), 0));
    assert_eq!(decided(b'd', &[(signature, true)]), (None, 1));

    let (own, other) = (overflow(&program, b'b').1, overflow(&program, b'd').1);
    assert_eq!(decided(b'b', &[(signature, true), (own, false)]), (None, 0));
    assert_eq!(decided(b'b', &[(signature, false), (other, true)]), (Some(other), 0));
}

#[test]
fn the_guard_leaves_a_faulting_read_to_detectors() {
    let program = server();
    let (outcome, bug) = overflow(&program, b'r');
    assert_eq!((outcome.reportable.len(), outcome.unreported_read(|_| false)), (0, Some(bug)));
}

/// What becomes of an overflow of `request` on the build with these edits and this benign request.
fn after_upgrade(request: &[u8], edits: &[(&str, &str)], benign: &[u8]) -> Elsewhere {
    static OLD: LazyLock<common::Loaded> = LazyLock::new(server);
    let edit = |source: String, (old, new): &(&str, &str)| source.replace(old, new);
    let source = edits.iter().fold(include_str!("cases/tiny_server.c").into(), edit);
    let (new, outcome) =
        (common::load_server_with_sample(&source, benign).0, OLD.detect_request(request).unwrap());
    let evidence = outcome.evidence(request).unwrap().into();
    let (found, evidence) = OLD.follow_closely(outcome.bugs[0], &evidence, &new).unwrap();
    if let Elsewhere::Named(bug) = found {
        assert!(new.proves(&evidence, bug).unwrap());
    }
    found
}

const RENAME: (&str, &str) = ("store", "keep");

#[test]
fn a_bug_is_not_fixed_by_a_benign_request_that_trips_it_under_a_new_name() {
    let fix = ("block[at]", "block[at % 20]");
    assert_eq!(after_upgrade(b"a\x14", &[RENAME, fix], b"d\x14"), Elsewhere::Gone, "the control");
    assert_eq!(after_upgrade(b"a\x14", &[RENAME], b"a\x15"), Elsewhere::Tolerated);
}

#[test]
fn a_bug_is_not_fixed_by_a_block_that_its_write_now_lands_in() {
    let smaller =
        ("second = calloc(1, 20);", "for (int n = 0; n < 16; n++) second = calloc(1, 24);");
    let found =
        [&[smaller][..], &[smaller, RENAME]].map(|it| after_upgrade(b"a\xc4", it, b"a\x01"));
    assert_eq!(found, [true, false].map(|at_same_site| Elsewhere::Jumps { at_same_site }));
}

#[test]
fn a_bug_is_followed_to_another_listener_and_another_kind_of_object() {
    let metrics = "struct sockaddr_in other = {.sin_family = AF_INET, .sin_port = htons(9100)};
        int metrics = socket(AF_INET, SOCK_STREAM, 0);
        if (bind(metrics, (struct sockaddr *)&other, sizeof other) || listen(metrics, 1)) return 1;
        int listener =";
    for edit in [
        ("int listener =", metrics),
        ("first = calloc(1, 20);", "static char fixed[20]; first = fixed;"),
    ] {
        let found = after_upgrade(b"a\x14", &[RENAME, edit], b"a\x01");
        assert!(matches!(found, Elsewhere::Named(_)), "{found:?}");
    }
}

#[test]
fn a_bug_is_followed_behind_another_write() {
    let source = include_str!("cases/tiny_server.c").replace(
        "== 'a') store(first, at);",
        "== 'a') second[at] = 4, store(first, at);\nif (routine == 'e') store(first, at);",
    );
    let [old, new] =
        [source.clone(), source.replace(RENAME.0, RENAME.1)].map(|it| common::load_server(&it).0);
    let evidence = overflow(&old, b'a').0.evidence(b"").unwrap().into();
    let found = old.follow(overflow(&old, b'e').1, &evidence, &new).unwrap().0;
    assert_eq!(found, Elsewhere::Named(overflow(&new, b'e').1));
}

#[test]
fn the_bug_that_a_fix_uncovers_is_not_taken_for_the_fixed_one() {
    let source = include_str!("cases/tiny_server.c");
    let both =
        source.replace("== 'a') store(first, at);", "== 'a') second[at] = 4, store(first, at);");
    let old = common::load_server(&both).0;
    let (outcome, bug) = overflow(&old, b'a');
    let evidence = outcome.evidence(b"").unwrap().into();
    let fixed = both.replace("second[at] = 4", "second[at % 20] = 4");
    let found = [fixed.replace(RENAME.0, RENAME.1), fixed]
        .map(|it| old.follow(bug, &evidence, &common::load_server(&it).0).unwrap().0);
    assert!(matches!(found, [Elsewhere::OtherBug(_), Elsewhere::OtherBug(_)]), "{found:?}");
}

#[test]
fn a_bug_is_followed_to_a_name_that_its_twin_had() {
    let after_swap = |array: &str| {
        let functions = format!(
            "static void one(int at) {{ volatile char slots[20]; slots[at] = 1; }}
            static void two(int at) {{ volatile char {array}[20]; {array}[at] = 1; }}
            static void serve("
        );
        let source = include_str!("cases/tiny_server.c").replace("static void serve(", &functions);
        let [old, new] = [("one(at)", "two(at)"), ("two(at)", "one(at)")]
            .map(|(a, b)| source.replace("store(first, at)", a).replace("store(second, at)", b))
            .map(|it| common::load_server(&it).0);
        let (outcome, bug) = overflow(&old, b'a');
        old.follow(bug, &outcome.evidence(b"").unwrap().into(), &new).unwrap().0
    };
    let found = ["slots", "unrelated"].map(after_swap);
    assert!(matches!(found, [Elsewhere::Named(_), Elsewhere::OtherBug(_)]), "{found:?}");
}

#[test]
fn no_witness_or_member_vouches_for_a_short_read_but_its_old_signature_keeps_its_evidence() {
    let program = server();
    for (at, is_short) in [(20, true), (27, true), (28, false)] {
        let outcome = program.detect_request(&[b'r', at]).unwrap();
        let (evidence, bug) = (outcome.evidence(&[b'r', at]).unwrap(), outcome.bugs[0]);
        assert_eq!(outcome.short_reads.contains(&bug), is_short);
        assert_eq!(program.proves(&evidence, bug).unwrap(), !is_short);
        assert_eq!(program.confirms(&evidence, bug).unwrap(), !is_short);
        assert!(program.backs(&evidence, bug).unwrap());
    }
}

#[test]
fn an_overrun_in_code_that_the_build_lacks_is_not_said_to_be_on_the_heap() {
    let key = |number| SiteKey::new(number).unwrap();
    let name = BugName { class: Class::Bounds, site: key(1), object: key(2) };
    let fault = Fault { name, write: true, extent: 1, far: false, sides: Sides::After };
    let described = server().describe(&fault).unwrap().to_string();
    assert_eq!(described, "buffer-overflow in code that the build lacks");
}
