//! Tests what the guard learns about a faulting read, and about the bugs that may lie behind one.

mod common;

use std::sync::LazyLock;

use common::Blank;

const SOURCE: &str = include_str!("cases/reads.c");

static PROGRAM: LazyLock<common::Loaded> = LazyLock::new(|| common::load_with(SOURCE, &[], ""));

/// Tolerates each read of one byte, and reports every other read.
static TOLERANT: LazyLock<common::Loaded> = LazyLock::new(|| {
    let mut benign = b"mlwcsaeEWTMFqAGHKUSYNCL".map(|letter| request(letter, 0, 0)).to_vec();
    benign.push(request(b'r', -1, 4));
    let benign: Vec<_> = benign.iter().map(Vec::as_slice).collect();
    common::load_with(SOURCE, &benign, "short_read_bytes = 0")
});

fn request(letter: u8, first: i64, second: i64) -> Vec<u8> {
    [&[letter][..], &first.to_le_bytes(), &second.to_le_bytes()].concat()
}

#[test]
fn no_read_is_reported_unless_the_service_asks_and_none_is_hidden() {
    let reads = [(b'r', 0, 65), (b'r', 0, 60_000), (b'r', -99, 1), (b'f', 0, 0), (b'n', 0, 0)];
    for read in reads.map(|(letter, first, second)| request(letter, first, second)) {
        let outcome = PROGRAM.screen(&read).unwrap();
        assert!(outcome.reportable.is_empty());
        assert_eq!(outcome.unreported_read(|_| false), Some(outcome.bugs[0]));
        assert_eq!(outcome.unreported_read(|_| true), None);
        assert_eq!(TOLERANT.screen(&read).unwrap().reportable.len(), 1);
    }
    let write = PROGRAM.screen(&request(b'o', 0, 9)).unwrap();
    assert!(write.reportable.len() == 1 && write.unreported_read(|_| false).is_none());
}

#[test]
fn a_tolerated_read_before_an_object_does_not_excuse_reading_past_its_end() {
    assert!(TOLERANT.screen(&request(b'r', -1, 65)).unwrap().is_blank());
    for size in [66, 60_000] {
        assert_eq!(TOLERANT.screen(&request(b'r', -1, size)).unwrap().reportable.len(), 1);
    }
}

#[test]
fn a_bug_behind_a_tolerated_read_is_not_taken_for_a_clean_request() {
    assert!(TOLERANT.screen(&request(b'm', 0, 8)).unwrap().is_blank());
    for (letter, above) in [(b'l', 0), (b'l', 1), (b'l', 254), (b'w', 0), (b'c', 0), (b's', 0)] {
        let outcome = TOLERANT.screen(&request(letter, above, 400)).unwrap();
        assert!(outcome.bugs.is_empty() && outcome.depends_on_guess, "{}", letter as char);
    }
}

#[test]
fn a_signature_blocks_a_faulting_read_that_some_guess_leads_on_to_its_bug() {
    let program = common::load_with(SOURCE, &[], "");
    assert!(common::blocks(&program, &request(b'o', 0, 9), &request(b'b', 0, 9)));
    assert!(!common::blocks(&program, &request(b'o', 0, 9), &request(b'b', 0, 8)));
}

#[test]
fn a_bug_behind_the_second_byte_of_a_tolerated_read_is_not_hidden() {
    assert!(TOLERANT.screen(&request(b'a', 0, 400)).unwrap().depends_on_guess);
}

#[test]
fn a_fault_that_only_the_manufactured_value_causes_is_not_reported() {
    for letter in *b"di" {
        let outcome = PROGRAM.screen(&request(letter, 0, 0)).unwrap();
        assert!(outcome.bugs.len() == 2 && outcome.reportable.is_empty(), "{}", letter as char);
        assert!(outcome.unreported_read(|_| false).is_some());
    }
    assert_eq!(PROGRAM.screen(&request(b'm', 0, 9)).unwrap().reportable.len(), 1);
}

#[test]
fn a_bug_behind_the_bytes_of_a_freed_block_is_not_taken_for_a_clean_request() {
    for letter in *b"FGH" {
        let outcome = TOLERANT.screen(&request(letter, 0, 400)).unwrap();
        assert!(outcome.bugs.is_empty() && outcome.depends_on_guess, "{}", letter as char);
    }
}

#[test]
fn a_read_whose_value_cannot_matter_leaves_a_request_checked() {
    for letter in *b"qZ" {
        assert!(TOLERANT.screen(&request(letter, 0, 8)).unwrap().is_blank());
    }
    assert_eq!(PROGRAM.screen(&request(b'q', 0, 9)).unwrap().reportable.len(), 1);
}

fn suspects_the_overflow(letter: u8, value: i64) -> bool {
    let overflow = PROGRAM.run(&request(b'o', 0, 400)).unwrap().bugs[0];
    common::suspects(&PROGRAM, &request(letter, value, 400), overflow)
}

#[test]
fn a_bug_behind_a_read_that_is_not_tolerated_is_suspected() {
    assert!(b"eWTMFGY".iter().all(|letter| suspects_the_overflow(*letter, 0x21)));
    assert!(!suspects_the_overflow(b'e', 256));
}

fn withholds_a_division(request: &[u8]) -> bool {
    let outcome = PROGRAM.screen(request).unwrap();
    let division = common::division(&outcome);
    !outcome.reportable.contains(&division)
        && outcome.unreported_read(|_| false).is_some()
        && !PROGRAM.detect_request(request).unwrap().bugs.contains(&division)
}

#[test]
fn a_fault_that_needs_a_freed_block_to_keep_its_bytes_is_not_reported() {
    assert!(withholds_a_division(&request(b'g', 0, 0)));
}

#[test]
fn a_tolerated_write_that_only_a_guess_makes_longer_is_not_reported() {
    let program = common::load_with(SOURCE, &[&request(b'p', 0, 0)], "");
    let outcome = program.screen(&request(b'p', 0x2121, 0)).unwrap();
    assert!(outcome.bugs.is_empty() && outcome.reportable.is_empty());
    let doubted = outcome.unreported_read(|_| false).unwrap();
    assert_eq!(program.screen(&request(b'o', 0, 10)).unwrap().reportable, [doubted]);
}

/// The guard would report the second fault if the first were revoked.
#[test]
fn a_guessed_fault_is_not_reported_after_a_certain_one() {
    assert!(withholds_a_division(&request(b'h', 0, 0)));
    assert_eq!(PROGRAM.screen(&request(b'h', 0, 0)).unwrap().reportable.len(), 1);
}

#[test]
fn several_unknown_bytes_that_decide_nothing_hide_no_fault_and_leave_a_request_checked() {
    for letter in *b"LP" {
        let outcome = TOLERANT.screen(&request(letter, 3, 8)).unwrap();
        assert!(outcome.is_blank(), "{}", letter as char);
        let outcome = PROGRAM.detect_request(&request(letter, 3, 9)).unwrap();
        assert_eq!(outcome.reportable.len(), 1, "{}", letter as char);
        assert!(common::covers(
            &outcome.reportable,
            &PROGRAM.screen(&request(letter, 3, 9)).unwrap()
        ));
    }
    assert_eq!(PROGRAM.screen(&request(b'P', 3, 9)).unwrap().reportable.len(), 1);
}

#[test]
fn a_fault_that_one_value_of_a_byte_avoids_is_not_reported() {
    for letter in *b"DBykv" {
        assert!(withholds_a_division(&request(letter, 0, 0)), "{}", letter as char);
    }
}

#[test]
fn the_guard_reports_no_fault_that_a_mixture_of_bytes_avoids() {
    for letter in *b"zjx" {
        let outcome = PROGRAM.screen(&request(letter, 0, 0)).unwrap();
        assert!(!outcome.reportable.contains(&common::division(&outcome)), "{}", letter as char);
        assert!(outcome.unreported_read(|_| false).is_some());
    }
}

#[test]
fn a_copy_that_overruns_both_its_ends_is_reported() {
    let outcome = PROGRAM.screen(&request(b'R', 0, 40)).unwrap();
    assert_eq!((outcome.bugs.len(), outcome.reportable.len()), (2, 1));
}

#[test]
fn a_write_to_the_bytes_that_were_over_read_is_reported_unless_a_guess_avoids_it() {
    let reported = |always| PROGRAM.screen(&request(b'u', always, 0)).unwrap().reportable.len();
    assert_eq!([reported(1), reported(0)], [1, 0]);
}

fn is_doubted(letter: u8, value: i64) -> bool {
    let outcome = TOLERANT.screen(&request(letter, value, 400)).unwrap();
    outcome.bugs.is_empty() && outcome.depends_on_guess
}

#[test]
fn a_bug_behind_one_value_of_a_read_is_not_taken_for_a_clean_request() {
    for letter in *b"eMWTASYX" {
        assert!(is_doubted(letter, 0x21), "{}", letter as char);
    }
    assert!(is_doubted(b'e', 254) && !is_doubted(b'e', 256));
}

#[test]
fn a_reused_fork_tries_every_value_too() {
    let program = common::load_with(SOURCE, &[&request(b'e', 0, 0), &request(b'V', 0, 0)], "");
    for (letter, value) in [(b'e', 1), (b'e', 255), (b'V', 0x21), (b'V', 255)] {
        for _ in 0..8 {
            assert!(program.screen(&request(letter, value, 8)).unwrap().is_blank());
        }
        assert!(program.screen(&request(letter, value, 400)).unwrap().depends_on_guess);
    }
}

#[test]
fn a_system_call_hides_no_value_of_a_read() {
    assert!(is_doubted(b'K', 254));
    assert!(TOLERANT.screen(&request(b'K', 256, 400)).unwrap().is_blank());
}

#[test]
fn the_guard_reports_a_fault_behind_several_bytes_that_decide_nothing() {
    let outcome = PROGRAM.screen(&request(b'L', 3, 9)).unwrap();
    assert!(outcome.bugs.len() == 2 && outcome.unreported_read(|_| false).is_some());
    assert_eq!(outcome.reportable.len(), 1);
}

#[test]
fn a_detector_reports_no_fault_that_a_mixture_of_bytes_avoids() {
    assert!(withholds_a_division(&request(b'd', 0, 0)));
    let is_withheld = |letter: &u8| withholds_a_division(&request(*letter, 0, 0));
    assert!(b"zjx".iter().all(is_withheld));
}

#[test]
fn a_bug_behind_a_mixture_of_tolerated_bytes_is_not_taken_for_a_clean_request() {
    assert!(is_doubted(b'E', 0x2121) && is_doubted(b'N', 0) && is_doubted(b'C', 10));
    assert!(is_doubted(b'E', 0x2100));
}

#[test]
fn any_bug_is_suspected_behind_a_use_of_several_revoked_bytes() {
    let mut values = [0, 0x2121, 0x5555, 0xfefe, 0x2100].into_iter();
    assert!(values.all(|both| suspects_the_overflow(b'E', both)));
    assert!(b"NC".iter().all(|letter| suspects_the_overflow(*letter, 10)));
}

#[test]
fn a_system_call_hides_no_value_of_a_revoked_byte() {
    assert!(suspects_the_overflow(b'K', 254));
}

/// A server would run the command, wake up or make the folders, and go on to the overflow.
#[test]
fn a_bug_is_suspected_if_a_revoked_fault_leads_where_no_replay_can_follow() {
    let source = "int system(const char *), mkdir(const char *, unsigned), sprintf(char *, const char *, ...);
        unsigned sleep(unsigned);
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
            volatile char name[8], other[8];
            if (size == 3) other[data[2]] = 1;
            else if (*data != '-' && data[size] != 0x21) return 0;
            if (*data == 'c' && system(\"true\")) return 0;
            if (*data == 's') sleep(4000000000);
            char path[20];
            for (int at = 0; *data == 'm' && at < 2000; at++) sprintf(path, \"/tmp/%d\", at), mkdir(path, 0700);
            return name[data[1]] = 1;
        }";
    let program = common::load_with(source, &[], "");
    let overflow = program.run(b"-\x08").unwrap().bugs[0];
    let other = program.run(b"-\x07\x08").unwrap().bugs;
    assert_ne!(other, [overflow]);
    for first_fault in [&[][..], &[8]] {
        let suspects =
            |it: &[u8; 2]| common::suspects(&program, &[it, first_fault].concat(), overflow);
        let requests = [b"p\x07", b"p\x08", b"c\x08", b"s\x08", b"m\x08"];
        assert_eq!(requests.map(suspects), [false, true, true, true, true], "{first_fault:?}");
    }
}

#[test]
fn no_bug_is_suspected_behind_revoked_bytes_that_decide_nothing_or_whose_values_were_all_tried() {
    let known = PROGRAM.run(&request(b'o', 0, 400)).unwrap().bugs;
    for letter in *b"eKLP" {
        let suspects = PROGRAM.suspects(&request(letter, 3, 8), &known).unwrap();
        assert_eq!(suspects, Some(Vec::new()), "{}", letter as char);
    }
}
