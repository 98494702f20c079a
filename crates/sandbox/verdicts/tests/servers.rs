//! A real server through `Program`: its evidence, its abstentions, and which signature decides a fault.

mod common;

use cordon_sandbox::{BugId, Error, Outcome, Program};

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
