//! Tests the time that a replay sees.

mod common;

use std::time::UNIX_EPOCH;

use common::{Blank, Loaded};
use cordon_sandbox::{Outcome, trimmed_from, trimmed_header};

/// A request is a time and a name. It is refused unless its time is within a day of the present,
/// or is 0.
const SOURCE: &str = r#"
#include <time.h>
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char name[8];
    long sent;
    if (size < 8) return 0;
    memcpy(&sent, data, 8);
    if (labs(sent - time(0)) > 86400 && sent) return 0;
    for (size_t at = 8; at < size; at++) name[at < 500 ? 0 : 8] = data[at];
    return 0;
}"#;

fn program() -> Loaded {
    common::load(common::folder(SOURCE, &[]).path())
}

/// The same program, whose start-up reads the clock. A request of one byte is correct for a year after that.
fn started() -> Loaded {
    let start_up = "static long started; static volatile char days[366];
        int LLVMFuzzerInitialize(int *count, char ***words) { return started = time(0), 0; }
        int LLVM";
    let source = SOURCE.replace("int LLVM", start_up);
    let source = source.replace(
        "if (size < 8) return 0",
        "if (size < 8) return days[(time(0) - started) / 86400]++",
    );
    common::load(common::folder(&source, &[]).path())
}

fn dated(request: &[u8], time: u64) -> Vec<u8> {
    Outcome { date: Some(time), ..Outcome::default() }.evidence(request).unwrap()
}

fn attack(time: u64) -> Vec<u8> {
    [&time.to_le_bytes()[..], &[b'x'; 500]].concat()
}

fn present() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs()
}

#[test]
fn the_guard_blocks_a_variant_that_carries_the_present_time() {
    let program = program();
    assert!(common::blocks(&program, &attack(0), &attack(present())));
    assert!(!common::blocks(&program, &attack(0), &attack(1_700_000_000)));
}

#[test]
fn an_exploit_that_needs_the_present_time_can_be_confirmed() {
    let program = program();
    let undated = program.screen(&attack(0)).unwrap();
    assert!(undated.date.is_none() && program.detect(&attack(0)).unwrap().date.is_none());
    let (request, bug) = (attack(present()), undated.reportable[0]);
    assert!(!program.proves(&request, bug).unwrap());
    for outcome in [program.screen(&request).unwrap(), program.detect(&request).unwrap()] {
        assert_eq!(outcome.reportable, [bug]);
        let evidence = outcome.evidence(&request).unwrap();
        assert!(program.proves(&evidence, bug).unwrap());
        assert_eq!(program.detect(&evidence).unwrap().bugs, [bug]);
    }
}

#[test]
fn no_date_proves_a_fault_after_2038_or_one_that_comes_of_the_leap_since_start_up() {
    let started = started();
    let program = program();
    let [last, late] = [(1 << 31) - 1, 1 << 31].map(|time| dated(&attack(time), time));
    assert_eq!(program.run(&last).unwrap().bugs.len(), 1);
    assert!(program.run(&late).unwrap().is_blank());

    let outcome = started.screen(b"x").unwrap();
    assert!(outcome.reportable.is_empty() && outcome.date.is_none());
    assert!(
        !started.proves(&dated(b"x", present()), *outcome.possible_bugs().next().unwrap()).unwrap()
    );
    assert!(started.detect(b"x").unwrap().is_blank());
}

#[test]
fn an_exploit_that_looks_like_dated_evidence_is_checked_and_confirmed_as_it_is() {
    let source = "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        volatile char name[32];
        return name[size] = 1;
    }";
    let (program, request) = (common::load_with(source, &[], ""), dated(&[b'x'; 20], present()));
    assert!(program.run(&request).unwrap().is_blank());
    for outcome in [program.screen(&request).unwrap(), program.detect(&request).unwrap()] {
        assert!(
            program.proves(&outcome.evidence(&request).unwrap(), outcome.reportable[0]).unwrap()
        );
    }
}

#[test]
fn trimmed_evidence_keeps_its_date() {
    let program = program();
    let evidence = dated(&attack(present()), present());
    let trimmed = [trimmed_header(b"capture"), evidence.clone()].concat();
    assert_eq!(trimmed_from(&trimmed), Some(blake3::hash(b"capture").into()));
    assert!(program.proves(&trimmed, program.run(&evidence).unwrap().bugs[0]).unwrap());
}

#[test]
fn an_exploit_that_looks_like_trimmed_evidence_is_reported_as_whole() {
    let source = "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        volatile char name[32];
        return name[size] = 1;
    }";
    let program = common::load_with(source, &[], "");
    // The longer request would trip the bug even if its start were skipped as a header.
    for size in [0, 20, 40] {
        let request = [trimmed_header(b"capture"), vec![b'x'; size]].concat();
        for outcome in [program.screen(&request).unwrap(), program.detect(&request).unwrap()] {
            let evidence = outcome.evidence(&request).unwrap();
            assert!(program.proves(&evidence, outcome.reportable[0]).unwrap());
            assert_eq!(trimmed_from(&evidence), None);
        }
    }
}

#[test]
fn a_header_does_not_count_towards_the_limit_on_requests() {
    let source = "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        volatile char name[32];
        return name[size == 65536 ? 32 : 0] = 1;
    }";
    let program = common::load_with(source, &[], "");
    for mut request in [trimmed_header(b"capture"), dated(b"", present())] {
        request.resize(program.max_request_bytes(), b'x');
        for outcome in [program.screen(&request), program.detect_request(&request)] {
            let outcome = outcome.unwrap();
            let mut evidence = outcome.evidence(&request).expect("it has no date");
            assert!(program.proves(&evidence, outcome.reportable[0]).unwrap());
            evidence.push(b'x');
            assert!(program.run(&evidence).is_err());
        }
    }
}

/// Each request reads past a buffer, harmlessly: by one byte in 2023, and later by two. A request that
/// carries the present time can go further.
fn yearly() -> Loaded {
    let source = "#include <time.h>
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
            static volatile char year[8];
            long now = time(0), further = size >= 8 && labs(*(long *)data - now) < 86400;
            return year[8 + (now > 1704067200) + further + (*data == '!' && size == 1) * 5];
        }";
    common::load_with(source, &[b"benign"], "short_read_bytes = 0")
}

#[test]
fn no_date_turns_a_benign_request_into_an_exploit() {
    let yearly = yearly();
    let bug = yearly.run(b"!").unwrap().bugs[0];
    for time in [present(), (1 << 31) - 1] {
        let evidence = dated(b"benign", time);
        assert!(!yearly.proves(&evidence, bug).unwrap());
        assert!(yearly.run(&evidence).unwrap().is_blank());
        assert!(yearly.explain(&evidence).unwrap()[0].tolerated);
        assert!(yearly.proves(&dated(&attack(time), time), bug).unwrap());
    }
    assert!(yearly.detect(b"benign").unwrap().is_blank());
}

#[test]
fn the_guard_tolerates_what_a_benign_request_trips_at_present() {
    let yearly = yearly();
    assert!(yearly.screen(b"benign").unwrap().is_blank());
    assert!(common::blocks(&yearly, b"!", &attack(present())));
}

#[test]
fn an_exploit_that_has_no_room_for_its_date_is_too_large_and_not_clean() {
    let program = program();
    let mut request = attack(present());
    request.resize(program.max_request_bytes(), b'x');
    let outcome = program.detect(&request).unwrap();
    assert!(outcome.bugs.len() == 1 && outcome.evidence_bytes(request.len()) > request.len());
}

/// Every request counts itself in two tables of days. A request of two bytes gives the first table's
/// index itself, and then skips the second table if its second byte is 0. With 2, it needs the present time.
fn with_tables_of_days(start: &str) -> Loaded {
    let source = format!(
        "#include <time.h>
        static long started;
        static volatile char first[366], second[366];
        int LLVMFuzzerInitialize(int *count, char ***words) {{ return started = {start}, 0; }}
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {{
            long day = time(0) > 1704067200 ? 400 + (time(0) - started) / 86400 : 0;
            int is_chosen = size == 2 && (data[1] != 2 || day);
            first[is_chosen ? data[0] * 2 : day] = 1;
            if (size != 2 || data[1] == 1) second[day] = 1;
            return 0;
        }}"
    );
    common::load_with(&source, &[b"benign"], "")
}

#[test]
fn a_fault_that_needs_the_date_does_not_excuse_one_that_does_not() {
    for start in ["time(0)", "1704067200"] {
        let program = with_tables_of_days(start);
        assert!(common::blocks(&program, &[190, 0], &[190, 0]), "{start}");
        assert!(common::blocks(&program, &[190, 0], &[190, 1]), "{start}");
        assert!(!common::blocks(&program, &[190, 0], b"benign"), "{start}");
        let bug = program.run(&[190, 0]).unwrap().bugs[0];
        assert!(program.proves(&dated(&[190, 1], present()), bug).unwrap(), "{start}");
    }
}

#[test]
fn a_fault_that_is_tolerated_only_after_a_leap_of_years_is_unchecked() {
    let program = with_tables_of_days("time(0)");
    let signatures = Vec::from_iter(common::bugs(&program, &[190, 0]));
    assert_eq!(common::verdict(&program, &signatures, &[190, 2]), common::Verdict::Unchecked);
}

/// A request of one byte reads past a buffer after 2023, and counts itself if that byte is 1. One of
/// two bytes gives the table's index. A benign request counts itself in the row for the days since start-up.
#[test]
fn a_leap_of_years_does_not_excuse_a_bug_behind_a_revoked_read() {
    let source = "#include <time.h>
        static long started;
        static volatile char days[366], tag[8];
        int LLVMFuzzerInitialize(int *count, char ***words) { return started = time(0), 0; }
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
            long day = (time(0) - started) / 86400;
            if (size == 1 && tag[7 + (time(0) > 1704067200)] != 1) return 0;
            return days[size <= 2 ? *data * 2 : day] = 1;
        }";
    let program = common::load_with(source, &[b"benign"], "");
    let overflow = program.run(&[190, 0]).unwrap().bugs[0];
    let outcome = program.screen(&[190]).unwrap();
    assert!(outcome.bugs.len() == 1 && outcome.bugs != [overflow] && !outcome.is_unfinished());
    assert!(common::suspects(&program, &[190], overflow));
    assert!(!common::suspects(&program, &[100], overflow));
}

/// Each variant is clean at the fixed time, as a request that faults only after a leap of years is. The
/// last one even trips the same row as such a request, at every date.
#[test]
fn a_variant_that_needs_the_present_time_is_blocked_even_if_start_up_reads_the_clock() {
    let source = "#include <time.h>
        static volatile long started;
        static volatile char days[366];
        int LLVMFuzzerInitialize(int *count, char ***words) { return started = time(0), 0; }
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
            long age = size == 9 ? time(0) - *(long *)data : -1;
            if (age < 0 || (data[8] == 'f' && age > 86400)) return 0;
            return days[data[8] == 'a' ? age / 86400 : 400] = 1;
        }";
    let program = common::load_with(source, &[b"benign"], "");
    let request = |time: u64, kind| [&time.to_le_bytes()[..], &[kind]].concat();
    let (fresh, expired, aged) =
        ((present() - 60, b'f'), (1_710_000_000, b'e'), (1_700_000_000, b'a'));
    let passed = [fresh, expired, aged].map(|(time, kind)| {
        assert!(program.run(&request(time, kind)).unwrap().is_blank());
        !common::blocks(&program, &request(0, b'e'), &request(time, kind))
    });
    assert_eq!(passed, [false; 3]);
}

/// Only a request of two bytes can overflow the table on a server that has run for under a year.
#[test]
fn a_request_that_trips_a_confirmed_bug_only_after_a_leap_of_years_is_not_blocked() {
    let source = "#include <time.h>
        static long started;
        static volatile char days[366];
        int LLVMFuzzerInitialize(int *count, char ***words) { return started = time(0), 0; }
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
            return size > 2 ? 0 : days[size == 2 ? *data * 2 : (time(0) - started) / 86400]++;
        }";
    let program = common::load_with(source, &[b"benign"], "");
    assert!(common::blocks(&program, &[190, 0], &[200, 0]));
    assert!(program.run(b"x").unwrap().is_blank());
    let is_blocked = common::blocks(&program, &[190, 0], b"x");
    assert!(!is_blocked, "sandbox-21: a legitimate request is blocked");
    let (outcome, bug) = (program.screen(b"x").unwrap(), program.run(&[190, 0]).unwrap().bugs[0]);
    assert!(outcome.possible_bugs().any(|it| *it == bug), "an old server would have the fault");
    assert_eq!(outcome.unreported_read(|_| false), Some(bug));
    assert!(!outcome.is_unfinished(), "sandbox-29: no revocation can let the request pass");
}

/// A request is a letter and an index. `o` uses the index on a server that has run for an hour, and `y` on one
/// that has run for under a year. `b` is like `y`, but trips another bug on an older server.
fn by_uptime() -> Loaded {
    let source = "#include <time.h>
        static long started;
        static volatile char table[8], other[8];
        int LLVMFuzzerInitialize(int *count, char ***words) { return started = time(0), 0; }
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
            long hours = (time(0) - started) / 3600, years = hours / (24 * 365);
            if (size != 2 || (*data == 'o' && !hours) || (*data == 'y' && years)) return 0;
            if (*data == 'b' && years) return other[data[1]] = 1;
            return table[data[1]] = 1;
        }";
    common::load_with(source, &[b"benign"], "")
}

#[test]
fn a_bug_that_only_a_young_server_reaches_is_not_forgotten_with_the_fault_of_an_old_one() {
    assert!(common::blocks(&by_uptime(), b"-\x08", b"b\x08"));
}

/// Every request overflows the first table after a year. One of two bytes also overflows the second, at any
/// time after 2023.
#[test]
fn a_fault_that_comes_of_the_leap_is_excused_whatever_its_extent_and_excuses_no_other() {
    let source = "#include <time.h>
        static long started;
        static volatile char first[8], second[8];
        int LLVMFuzzerInitialize(int *count, char ***words) { return started = time(0), 0; }
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
            if (size > 4) return 0;
            first[size == 3 || time(0) - started > 365 * 86400 ? 8 : 0] = 1;
            return second[size == 4 || (size == 2 && time(0) > 1704067200) ? 8 : 0] = 1;
        }";
    let program = common::load_with(source, &[b"benign"], "");
    let [first, second] = [&b"333"[..], b"4444"].map(|it| program.run(it).unwrap().bugs[0]);
    let names = |request| program.screen(request).unwrap().names(|_| false).collect::<Vec<_>>();
    assert!(names(b"1").is_empty() && names(b"333").contains(&first));
    assert!(names(b"22").contains(&second) && !names(b"22").contains(&first));
}

#[test]
fn an_exploit_that_needs_a_young_server_is_not_called_clean() {
    let by_uptime = by_uptime();
    assert_eq!(by_uptime.run(b"y\x08").unwrap().bugs.len(), 1);
    let is_clean = by_uptime.screen(b"y\x08").unwrap().is_clean();
    assert!(!is_clean, "an exploit for a young server is called clean");
}

#[test]
fn an_exploit_that_needs_the_present_time_can_be_confirmed_if_start_up_reads_the_clock() {
    let started = started();
    let bug = started.screen(&attack(present())).unwrap().bugs[0];
    assert!(started.proves(&attack(0), bug).unwrap());
    let is_proved = started.proves(&dated(&attack(present()), present()), bug).unwrap();
    assert!(is_proved, "an exploit that needs the present time is not confirmed");
}

/// The guard is not told the server's age, and the request is harmless on a young one. So either other verdict could be wrong.
#[test]
fn a_variant_that_needs_an_old_server_is_unchecked() {
    let by_uptime = by_uptime();
    let signatures = by_uptime.run(b"-\x08").unwrap().bugs;
    assert!(common::is_blocked(&by_uptime, &signatures, b"-\x09"));
    assert_eq!(common::verdict(&by_uptime, &signatures, b"o\x08"), common::Verdict::Unchecked);
}
