//! Tests reads whose bytes the guard could take for known, though a server has others.

mod common;

use std::sync::LazyLock;

use common::Blank;

const SOURCE: &str = include_str!("cases/unseen_reads.c");

/// Tolerates the reads of one byte that may change.
static PROGRAM: LazyLock<common::Loaded> =
    LazyLock::new(|| common::load_with(SOURCE, &[b"c\x01"], ""));
static NATIVE: LazyLock<common::Native> =
    LazyLock::new(|| common::Native::plain(common::folder(SOURCE, &[]).path()));

/// Asserts that only the sandbox divides by zero, and that the guard does not report it.
fn assert_withheld(letter: u8) {
    NATIVE.lines(&[vec![letter, 0]]);
    let outcome = PROGRAM.screen(&[letter, 0]).unwrap();
    let has_fault = outcome.unreported_read(|_| false).is_some();
    assert!(has_fault && outcome.reportable.is_empty(), "{}", letter as char);
}

fn calls_the_exploit_clean(letter: u8) -> bool {
    PROGRAM.screen(&[letter, 200]).unwrap().is_blank()
}

#[test]
fn the_end_of_an_object_is_not_taken_for_the_end_of_a_text() {
    for letter in *b"sp" {
        assert_withheld(letter);
        assert!(!calls_the_exploit_clean(letter), "{}", letter as char);
    }
}

#[test]
fn a_detector_cannot_get_a_guessed_fault_confirmed() {
    let division = common::division(&PROGRAM.screen(b"s\0").unwrap());
    assert!(!PROGRAM.proves(b"s\0", division).unwrap());
}

#[test]
fn a_fault_that_a_further_digit_or_a_changing_byte_avoids_is_not_reported() {
    b"cdl".iter().copied().for_each(assert_withheld);
}

#[test]
fn a_bug_behind_a_byte_that_changes_is_not_taken_for_a_clean_request() {
    assert_eq!(NATIVE.lines(&[b"c\0".to_vec()]), ["1000"]);
    assert!(!calls_the_exploit_clean(b'c'));
}

#[test]
fn a_fault_behind_a_read_that_no_check_sees_is_not_reported() {
    for letter in *b"xa" {
        NATIVE.lines(&[vec![letter, 0]]);
        let outcome = PROGRAM.screen(&[letter, 0]).unwrap();
        assert!(outcome.reportable.is_empty());
    }
}

#[test]
fn a_fault_that_one_value_read_during_start_up_avoids_is_not_reported() {
    let source = r#"
        static volatile long byte;
        int LLVMFuzzerInitialize(int *count, char ***arguments) {
            volatile char *block = malloc(24);
            return byte = (long)malloc(40), byte = block[24] == '1', 0;
        }
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) { return size ? fprintf(stderr, "%ld\n", 1000 / byte) : 0; }"#;
    let service = common::folder(source, &[]);
    common::Native::plain(service.path()).lines(&[b"x".to_vec()]);
    let outcome = common::load(service.path()).screen(b"x").unwrap();
    assert!(outcome.reportable.is_empty());
}
