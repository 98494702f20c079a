//! Tests the rules for a request that reads outside its objects. See `journal/decisions/unknown-bytes.md`.

mod common;

use common::Verdict;

#[test]
fn a_request_is_allowed_only_if_no_bytes_outside_its_objects_could_lead_it_to_a_fault() {
    let source = include_str!("cases/unknowns.c");
    let [checked, unchecked] =
        ["CHECKED(", "UNCHECKED("].map(|it| Vec::from_iter(common::lines_with(source, it)));
    let service =
        common::folder(source, &Vec::from_iter(checked.chunks(1).chain(unchecked.chunks(1))));
    let program = common::load(service.path());
    for (mut lines, verdict) in [(checked, Verdict::Allow), (unchecked.clone(), Verdict::Unchecked)]
    {
        lines.retain(|line| common::verdict(&program, &[], &[*line]) != verdict);
        assert_eq!(lines, [0; 0], "{verdict:?}");
    }
    let warning = "will be unchecked: it uses several bytes from outside its objects";
    assert!(cordon_sandbox::build(service.path()).unwrap().warnings.concat().contains(warning));
}

/// Every request makes a tolerated read of two bytes, and its own second byte says how far to overrun `name`.
fn with_a_tolerated_read() -> common::Loaded {
    let source = "static volatile long sink;
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
            volatile char name[8];
            unsigned unknown = *(uint16_t *)(data + size);
            if (*data == 'u' && unknown == 0x1234) sink++;
            if (*data == 'r' && unknown == 0x2121) return 0;
            if (*data == 'm' && unknown == 0x1234) return 0;
            sink = 1000 / data[1];
            return name[data[1]] = 1;
        }";
    common::load_with(source, &[b"-\x01"], "")
}

#[test]
fn a_true_signature_blocks_no_request_whose_fault_a_guess_avoids_or_whose_crash_is_unproven() {
    let program = with_a_tolerated_read();
    let signatures = [b"-\x08", b"-\0"].map(|exploit| program.run(exploit).unwrap().bugs[0]);
    for request in [b"r\x08", b"r\0", b"m\0"] {
        assert_eq!(common::verdict(&program, &signatures, request), Verdict::Unchecked);
        assert!(common::bugs(&program, request).is_empty());
    }
    assert!(!program.proves(b"m\0", signatures[1]).unwrap());
}

#[test]
fn an_overrun_behind_a_use_of_unknown_bytes_is_signed_and_blocked_but_the_guard_does_not_report_it()
{
    let program = with_a_tolerated_read();
    let [bug] = program.detect_request(b"u\x08").unwrap().bugs[..] else { panic!() };
    assert!(
        program.proves(b"u\x08", bug).unwrap() && common::is_blocked(&program, &[bug], b"u\x09")
    );
    assert_eq!(common::verdict(&program, &[], b"u\x08"), Verdict::Unchecked);
    assert_eq!(common::verdict(&program, &[], b"-\x08"), Verdict::Hold);
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "agent-37: the fault is reported")]
    fn a_detector_reports_no_overrun_that_a_mixture_of_bytes_avoids() {
        let program = with_a_tolerated_read();
        assert!(common::bugs(&program, b"r\x08").is_empty());
        assert!(common::bugs(&program, b"m\x08").is_empty(), "agent-37: the fault is reported");
    }
}
