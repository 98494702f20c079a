//! Tests the rules for a request that reads outside its objects. See `journal/decisions/unknown-bytes.md`.

mod common;

use common::Verdict;
use cordon_sandbox::Elsewhere;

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
fn with_a_tolerated_read(benign: &[u8]) -> common::Loaded {
    after_start_up("", benign)
}

fn after_start_up(start_up: &str, benign: &[u8]) -> common::Loaded {
    let source = "static volatile long sink;
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
            volatile char name[8];
            unsigned unknown = *(uint16_t *)(data + size - (*data == 'o'));
            if (*data == 'o' && unknown >> 8 == 7) sink++;
            if (*data == 'u' && unknown == 0x1234) sink++;
            if (*data == 'r' && unknown == 0x2121) return 0;
            if (*data == 'm' && unknown == 0x1234) return 0;
            sink = 1000 / data[1];
            return name[data[1]] = 1;
        }";
    common::load_with(&[start_up, source].concat(), &[benign], "")
}

#[test]
fn a_true_signature_blocks_no_request_whose_fault_a_guess_avoids_or_whose_crash_is_unproven() {
    for benign in [b"-\x01", b"u\x01"] {
        let program = with_a_tolerated_read(benign);
        let signatures = [b"-\x08", b"-\0"].map(|exploit| program.run(exploit).unwrap().bugs[0]);
        for request in [b"r\x08", b"r\0", b"m\0"] {
            assert_eq!(common::verdict(&program, &signatures, request), Verdict::Unchecked);
            assert!(common::bugs(&program, request).is_empty());
        }
        assert!(!program.proves(b"m\0", signatures[1]).unwrap());
    }
}

/// Nothing tells `m` from `u`, which overruns on every server. Without a signature, that would get a plain `allow`.
#[test]
fn an_overrun_that_a_mixture_of_bytes_may_avoid_is_signed_but_only_a_certain_one_is_blocked() {
    let program = with_a_tolerated_read(b"-\x01");
    let signatures = Vec::from_iter(common::bugs(&program, b"u\x08"));
    for request in [b"m\x08", b"u\x08"] {
        assert_eq!(common::verdict(&program, &signatures, request), Verdict::Unchecked);
    }
    assert_eq!(common::verdict(&program, &signatures, b"m\x07"), Verdict::Unchecked);
    assert!(common::is_blocked(&program, &signatures, b"-\x09"));
}

#[test]
fn an_overrun_that_every_value_of_one_byte_leads_to_is_blocked() {
    let program = with_a_tolerated_read(b"-\x01");
    assert!(common::blocks(&program, b"o\x08", b"o\x09"));
}

/// Every such request is unchecked, so a service like this would otherwise have no protection.
#[test]
fn if_benign_requests_use_unknown_bytes_an_overrun_behind_those_is_signed_and_blocked() {
    let program = with_a_tolerated_read(b"u\x01");
    let [bug] = program.detect_request(b"u\x08").unwrap().bugs[..] else { panic!() };
    assert!(
        program.proves(b"u\x08", bug).unwrap() && common::is_blocked(&program, &[bug], b"u\x09")
    );
    assert_eq!(common::verdict(&program, &[], b"u\x08"), Verdict::Unchecked);
    assert_eq!(common::verdict(&program, &[], b"-\x08"), Verdict::Hold);
}

#[test]
fn a_stored_build_that_cannot_follow_bytes_is_neither_allowed_nor_blocked_on_a_guess() {
    // This says that start-up is over, as the library of such a build does, before the present one can.
    let start_up = "long syscall(long, ...), write(int, const void *, size_t);
        int LLVMFuzzerInitialize() { return write(1024, (int[32]){7, syscall(186)}, 128) < 0; }";
    let program = after_start_up(start_up, b"u\x01");
    let signatures = Vec::from_iter(common::bugs(&program, b"-\x08"));
    let verdicts =
        |requests: [&[u8; 2]; 2]| requests.map(|it| common::verdict(&program, &signatures, it));
    assert_eq!(verdicts([b"m\x07", b"m\x08"]), [Verdict::Unchecked; 2]);
    assert_eq!(verdicts([b"o\x07", b"o\x08"]), [Verdict::Allow, Verdict::Block]);
    // Its evidence still needs no proof.
    assert_eq!(program.run(b"u\0").unwrap().bugs.len(), 1);
}

#[test]
fn a_crash_that_a_new_build_cannot_prove_does_not_look_fixed() {
    let build = |first: &str| {
        let source = format!(
            "static volatile long sink;
            __attribute__((noinline)) static void peek(const uint8_t *end) {{ if (*(uint16_t *)end == 7) sink++; }}
            int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {{ {first}; return 1000 / *data; }}"
        );
        common::load_with(&source, &[b"benign"], "")
    };
    let (old, exploit) = (build(""), vec![0].into());
    let bug = old.run(b"\0").unwrap().bugs[0];
    let follow = |first| old.follow(bug, &exploit, &build(first)).unwrap().0;
    assert_eq!(follow("peek(data + size); if (!*data) return 0"), Elsewhere::Gone);
    assert_eq!(follow("peek(data + size)"), Elsewhere::OtherRead);
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "agent-37: the fault is reported")]
    fn a_detector_reports_no_overrun_that_a_mixture_of_bytes_avoids() {
        let program = with_a_tolerated_read(b"-\x01");
        assert!(common::bugs(&program, b"r\x08").is_empty());
        assert!(common::bugs(&program, b"m\x08").is_empty(), "agent-37: the fault is reported");
    }

    #[test]
    #[should_panic(expected = "agent-37: the request is blocked")]
    fn no_such_overrun_is_blocked_if_a_benign_request_uses_the_bytes() {
        let program = with_a_tolerated_read(b"u\x01");
        assert!(!common::blocks(&program, b"-\x08", b"r\x08"));
        assert!(!common::blocks(&program, b"-\x08", b"m\x08"), "agent-37: the request is blocked");
    }
}
