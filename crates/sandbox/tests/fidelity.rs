//! Tests that correct programs trip no fault, and that the sandbox leaves a request unchecked
//! wherever it cannot do what a server does.

mod common;

use std::path::Path;
use std::sync::LazyLock;

use common::{Native, lines_with};
use cordon_sandbox::{Outcome, Program};

const HARNESS: &str = include_str!("cases/fidelity/harness.h");

/// Runs each case alone, and again with an overrun after it. Natively only the second is a fault.
fn check_cases(source: &str, build: fn(&Path) -> Native) {
    let dir = common::folder(&format!("{HARNESS}#line 1\n{source}"), &[]);
    common::configure(dir.path(), "budget = { steps = 20_000_000, steps_per_byte = 0 }");
    let (program, native) = (common::load(dir.path()), build(dir.path()));
    let mut wrong = Vec::new();
    // Each kind of case has its bugs and whether it is unchecked: alone, and with the overrun.
    for (kind, expected) in [
        ("FOLLOWS(", [(0, false), (1, false)]),
        ("UNSURE(", [(0, true), (1, true)]),
        ("STOPS(", [(0, true), (0, true)]),
    ] {
        for line in lines_with(source, kind) {
            let requests = [vec![line, 0], vec![line, 1]];
            if cfg!(target_arch = "x86_64") {
                assert_eq!(native.faults(&requests), [false, true], "line {line}, natively");
            }
            let outcomes = requests.each_ref().map(|request| program.run(request).unwrap());
            let screened = program.screen(&requests[0]).unwrap();
            let found = outcomes.each_ref().map(|it| (it.bugs.len(), it.over_budget));
            if found != expected || (screened.bugs.len(), screened.over_budget) != expected[0] {
                let faults = program.explain(&requests[0]).unwrap();
                let first = faults.first().map(ToString::to_string);
                wrong.push(format!("line {line}: {found:?} {first:?}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_bit_field_is_checked_only_as_far_as_it_is_stored() {
    check_cases(include_str!("cases/fidelity/bit_fields.c"), Native::with_sanitizer);
}

#[test]
fn a_library_call_has_the_effects_of_glibcs_or_ends_the_replay() {
    check_cases(include_str!("cases/fidelity/library.c"), Native::with_sanitizer);
}

#[test]
fn a_system_call_has_the_result_of_linuxs_or_ends_the_replay() {
    check_cases(include_str!("cases/fidelity/system.c"), Native::with_sanitizer);
}

#[test]
fn pointers_arguments_and_jumps_work_as_on_x86_64_or_end_the_replay() {
    check_cases(include_str!("cases/fidelity/machine.c"), Native::with_sanitizer);
}

#[test]
fn a_fault_that_needs_the_top_bytes_of_a_stored_pointer_does_not_count() {
    check_cases(include_str!("cases/fidelity/top_bytes.c"), Native::with_sanitizer);
}

#[test]
fn recursion_that_fits_a_native_stack_is_never_a_fault() {
    check_cases(include_str!("cases/fidelity/stack.c"), Native::with_tail_calls);
}

#[test]
fn a_benign_request_that_the_sandbox_cannot_follow_is_a_warning_if_another_returns() {
    let source = r#"int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        char page[8];
        return *data == 'w' ? fclose(fmemopen(page, 8, "w")) : 0;
    }"#;
    let built = cordon_sandbox::build(common::folder(source, &[b"r", b"w"]).path()).unwrap();
    let [warning] = built.warnings.try_into().expect("one warning");
    assert!(warning.starts_with("benign/1, and any request like it, will be unchecked"));
    assert!(cordon_sandbox::build(common::folder(source, &[b"w"]).path()).is_err());
}

#[test]
fn a_service_may_define_the_macros_of_the_bsds() {
    let dir = common::folder("int LLVMFuzzerTestOneInput(char *data __unused) { return 0; }", &[]);
    common::configure(dir.path(), "defines = ['__unused=__attribute__((unused))']");
    common::load(dir.path());
}

const DIFFERENCES: &str = include_str!("cases/fidelity/differences.c");

static BUILDS: LazyLock<(Program, Native)> = LazyLock::new(|| {
    let dir = common::folder(&format!("{HARNESS}#line 1\n{DIFFERENCES}"), &[]);
    (common::load(dir.path()), Native::with_sanitizer(dir.path()))
});

/// Requires the one case with this mark to get the native verdict, or to be unchecked.
fn agrees(mark: &str, faults: bool) -> Outcome {
    let request = vec![lines_with(DIFFERENCES, mark).next().unwrap(), 0];
    if cfg!(target_arch = "x86_64") {
        assert_eq!(BUILDS.1.faults(std::slice::from_ref(&request)), [faults]);
    }
    let outcome = BUILDS.0.run(&request).unwrap();
    assert!(faults || outcome.bugs.is_empty(), "sandbox-23: a correct program has a fault");
    let is_noticed = outcome.over_budget || !outcome.bugs.is_empty();
    assert!(!faults || is_noticed, "sandbox-23: a crash is called clean");
    outcome
}

/// The control of every case in `differences.c`, which all share its start-up.
#[test]
fn a_request_that_meets_no_difference_is_clean() {
    assert_eq!(BUILDS.0.run(&[0, 0]).unwrap(), Outcome::default());
}

#[test]
fn a_use_after_munmap_is_a_fault() {
    for mark in ["/* munmap */", "/* first page */", "/* last page */"] {
        assert_eq!(agrees(mark, true).bugs.len(), 1, "{mark}");
    }
}

#[test]
fn a_division_of_vectors_by_zero_is_a_fault() {
    assert_eq!(agrees("/* vector */", true).bugs.len(), 1);
}

#[test]
fn a_handler_that_cannot_recover_hides_no_fault() {
    assert_eq!(agrees("/* crash handler */", true).bugs.len(), 1);
}

#[test]
fn an_access_that_a_pages_protection_forbids_is_unchecked() {
    for mark in ["/* read-only */", "/* protected */"] {
        assert!(agrees(mark, true).over_budget, "{mark}");
    }
}

#[test]
fn the_top_bytes_of_a_pointer_may_be_read_from_memory() {
    agrees("/* top bits */", false);
}

#[test]
fn the_top_bytes_of_a_pointer_may_be_read_by_a_library_call() {
    agrees("/* top bits in a library call */", false);
}

/// A request is a number, and then a name. The number takes the place of a pointer in a union, and
/// the `memcpy` stands for a client that has worked out that pointer.
#[test]
fn an_exploit_that_overwrites_a_pointer_with_its_own_bytes_is_blocked() {
    let source = "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        static volatile union { char *pointer; long number; uint16_t parts[4]; } value;
        for (int turn = 0; turn < 300; turn++) value.pointer = malloc(8);
        char *name = value.pointer;
        long number = *data;
        if (*data == '=') memcpy(&number, &name, 8);
        value.number = number;
        return value.parts[3] == 0xffff ? 0 : (((volatile char *)name)[size] = 1);
    }";
    let program = common::load_with(source, &[b"1 short"], "");
    assert!(common::blocks(&program, b"1 too long", b"2 too long"));
    let outcome = program.screen(b"= too long").unwrap();
    assert!(outcome.over_budget || !outcome.bugs.is_empty(), "it must not pass as clean");
    let is_blocked = common::blocks(&program, b"1 too long", b"= too long");
    assert!(is_blocked, "sandbox-22: a confirmed exploit is only unchecked");
}

#[test]
fn an_over_read_that_tests_a_top_byte_of_each_word_is_confirmed() {
    let source = "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        union word { char *pointer; uint8_t bytes[8]; } *words = calloc(4, 8);
        for (int turn = 0; turn < 300; turn++) words[1].pointer = malloc(8);
        while (size-- && words->bytes[6] != 0xff) words++;
        return 0;
    }";
    let program = common::load_with(source, &[b"1234"], "");
    assert_eq!(program.run(b"1234").unwrap(), Outcome::default());
    assert!(common::blocks(&program, b"12345", b"123456"));
}

/// A request is a word, and then a name, which is copied only if the word's top bytes are not zeros.
#[test]
fn a_client_cannot_hide_an_exploit_by_sending_the_bytes_of_an_address() {
    let source = "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        static volatile union { char *pointer; uint16_t parts[4]; } value;
        for (int turn = 0; turn < 300; turn++) value.pointer = malloc(8);
        char *name = value.pointer;
        if (size < 8) return ((volatile char *)name)[8 + ((uintptr_t)name >> 8 * *data & 255)];
        memcpy((void *)&value, data, 8);
        return value.parts[3] ? ((volatile char *)name)[size] = 1 : 0;
    }";
    let program = common::load_with(source, &[], "");
    // The extent of an over-read tells the test each byte of the pointer.
    let byte = |index| program.explain(&[index]).unwrap()[0].extent as u8 - 1;
    let address: Vec<_> = (0..8).map(byte).collect();
    assert_ne!(address[6], 0);
    assert!(common::blocks(&program, b"xxxxxxxx", &address));
}

#[test]
fn a_fault_that_needs_the_top_bytes_that_start_up_read_does_not_count() {
    let source = "static char *block;
    static volatile int room;
    int LLVMFuzzerInitialize(int *count, char ***words) {
        for (int turn = 0; turn < 300; turn++) block = malloc(8);
        room = ((volatile uint8_t *)&block)[6] ? 16 : 8;
        return 0;
    }
    int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        if (*data == 'f') memset(block, 0, room);
        if (*data == '!') ((volatile char *)malloc(1))[1] = 1;
        return 0;
    }";
    let program = common::load_with(source, &[b"-"], "");
    assert_eq!(program.run(b"f").unwrap(), Outcome { over_budget: true, ..Outcome::default() });
    assert!(common::blocks(&program, b"!1", b"!2"));
}

/// A service whose start-up requires a pointer's top bytes to be zeros, and then does `more`.
fn start_up_that_reads_top_bytes(more: &str) -> tempfile::TempDir {
    let source = format!(
        "static volatile union {{ char *pointer; uint8_t bytes[8]; }} value, copy;
        static volatile int room;
        static int same(int byte) {{ return byte; }}
        static void rebuild(void) {{ for (int i = 0; i < 8; i++) copy.bytes[i] = same(value.bytes[i]); }}
        int LLVMFuzzerInitialize(int *count, char ***words) {{
            for (int turn = 0; turn < 300; turn++) value.pointer = malloc(8);
            room = value.bytes[6] ? 16 : 8;
            {more};
            return 0;
        }}
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {{
            if (*data == 'f') memset(value.pointer, 0, room);
            if (*data == '!') ((volatile char *)malloc(1))[1] = 1;
            return 0;
        }}"
    );
    common::folder(&source, &[b"-"])
}

#[test]
fn a_fault_in_start_up_does_not_make_the_top_bytes_that_it_read_count() {
    for more in ["copy.bytes[0] = value.pointer[8]", "rebuild(), *copy.pointer = 1"] {
        let program = common::load(start_up_that_reads_top_bytes(more).path());
        let unchecked = Outcome { over_budget: true, ..Outcome::default() };
        assert_eq!(program.run(b"f").unwrap(), unchecked, "{more}");
        assert!(common::blocks(&program, b"!1", b"!2"));
    }
}

#[test]
fn a_start_up_that_cannot_finish_with_zeros_in_top_bytes_is_refused() {
    let dir =
        start_up_that_reads_top_bytes("rebuild(); if (copy.pointer != value.pointer) abort()");
    let error = cordon_sandbox::build(dir.path()).expect_err("it must be refused");
    assert!(error.to_string().contains("top bytes"), "{error}");
}

/// Returns the guard's outcome for an overflow that needs `condition`. That may use `beside`, which a
/// tolerated read has found outside an object, and `top`, which is zero on a server.
fn screen_behind_a_read(beside: &str, condition: &str) -> Outcome {
    let source = format!(
        "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {{
            static volatile union {{ char *pointer; uint8_t bytes[8]; }} value;
            for (int turn = 0; turn < 300; turn++) value.pointer = calloc(1, 8);
            int beside = *(volatile {beside} *)(value.pointer + 8), top = value.bytes[6];
            return *data == '!' && ({condition}) ? ((volatile char *)malloc(1))[1] = 1 : 0;
        }}"
    );
    common::load_with(&source, &[b"-"], "").screen(b"!").unwrap()
}

/// One byte is tried with each of its values, and four need a taint run.
#[test]
fn top_bytes_do_not_make_a_guess_seem_to_decide_nothing() {
    for beside in ["uint8_t", "int"] {
        assert_eq!(screen_behind_a_read(beside, "top || !top").reportable.len(), 1);
        let outcome = screen_behind_a_read(beside, "top || !beside");
        assert!(outcome.reportable.is_empty(), "a fault is reported from a guess: {beside}");
    }
    let outcome = screen_behind_a_read("int", "top || !((long)beside << 32 ^ 7l << 32) - 1");
    assert!(outcome.reportable.is_empty(), "a fault is reported from a guess at one value");
}

#[test]
fn top_bytes_do_not_hide_a_bug_behind_a_tolerated_read() {
    for beside in ["uint8_t", "int"] {
        assert_eq!(screen_behind_a_read(beside, "top && !top"), Outcome::default());
        assert!(screen_behind_a_read(beside, "!top && beside").depends_on_guess, "{beside}");
    }
    let outcome = screen_behind_a_read("int", "!top && !((long)beside << 32 ^ 7l << 32)");
    assert!(outcome.depends_on_guess);
}

/// Marks that outlived their request would make a verdict depend on a host's earlier requests.
#[test]
fn a_pointer_that_one_request_stores_is_forgotten_by_the_next() {
    let source = "static volatile union { char *pointer; uint8_t bytes[8]; } global = {(char *)-1};
    int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        char *volatile block;
        for (int turn = 0; turn < 300; turn++) block = malloc(8);
        if (((volatile uint8_t *)&block)[6] == 0xff || global.bytes[6] != 0xff) return 0;
        global.pointer = block;
        return block[8] = 1;
    }";
    for start_up in ["", "int LLVMFuzzerInitialize(int *count, char ***words) { return 0; }"] {
        let program = common::load_with(&format!("{source}{start_up}"), &[], "");
        let outcomes = [(); 3].map(|()| program.run(b"x").unwrap());
        assert!(outcomes.iter().all(|it| it.bugs.len() == 1 && !it.over_budget), "{outcomes:?}");
    }
}

mod known_bugs {
    use super::*;

    /// Returns whether the sandbox finds an overflow that comes after `before` and needs `condition`.
    fn finds_an_overflow(before: &str, condition: &str) -> bool {
        let source = format!(
            "static union {{ char *pointer; long number; uint8_t bytes[8]; }} value, copy;
            static int same(int byte) {{ return byte; }}
            int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {{
                for (int turn = 0; turn < 300; turn++) value.pointer = calloc(1, 8);
                {before};
                return {condition} ? value.pointer[8] = 1 : 0;
            }}"
        );
        let outcome = common::load_with(&source, &[], "").run(b"x").unwrap();
        assert!(outcome.over_budget || !outcome.bugs.is_empty(), "it must not pass as clean");
        !outcome.bugs.is_empty()
    }

    /// The text stands for a client that has worked out the pointer, and sends it in decimal.
    #[test]
    #[should_panic(expected = "sandbox-22: an exploit is only unchecked")]
    fn an_exploit_may_rely_on_the_top_bytes_of_a_parsed_number_that_equals_an_address() {
        let parse = |sign| {
            format!(
                "char text[24];
                sprintf(text, \"%ld\", -value.number), copy.number = {sign}atol(text)"
            )
        };
        assert!(finds_an_overflow(&parse("+"), "copy.bytes[6]"));
        let is_found = finds_an_overflow(&parse("-"), "copy.bytes[6]");
        assert!(is_found, "sandbox-22: an exploit is only unchecked");
    }

    #[test]
    #[should_panic(expected = "sandbox-22: an exploit is only unchecked")]
    fn an_exploit_may_follow_a_pointer_whose_bytes_went_through_a_function() {
        let copy = |by| format!("for (int i = 0; i < 8; i++) copy.bytes[i] = {by}(value.bytes[i])");
        assert!(finds_an_overflow(&copy(""), "!*copy.pointer"));
        let is_found = finds_an_overflow(&copy("same"), "!*copy.pointer");
        assert!(is_found, "sandbox-22: an exploit is only unchecked");
    }

    #[test]
    #[should_panic(expected = "sandbox-23: a correct program has a fault")]
    fn the_top_bits_of_an_address_may_be_taken_by_any_arithmetic() {
        agrees("/* top bits in arithmetic */", false);
    }

    #[test]
    #[should_panic(expected = "sandbox-23: a correct program has a fault")]
    fn the_top_bytes_of_a_pointer_may_be_overwritten_with_zeros() {
        agrees("/* top bits overwritten */", false);
    }

    #[test]
    #[should_panic(expected = "sandbox-23: a correct program has a fault")]
    fn the_top_bytes_of_a_pointer_may_be_copied_in_a_128_bit_integer() {
        agrees("/* top bits in a wide copy */", false);
    }

    #[test]
    #[should_panic(expected = "sandbox-23: a correct program has a fault")]
    fn start_up_may_rely_on_the_systems_files_in_a_service_without_unlisted() {
        agrees("/* start-up */", false);
    }
}
