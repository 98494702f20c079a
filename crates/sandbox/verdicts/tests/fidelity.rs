//! Tests that correct programs trip no fault, and that the sandbox leaves a request unchecked
//! wherever it cannot do what a server does.

mod common;

use std::path::Path;
use std::sync::LazyLock;

use common::{Blank, Native, lines_with};
use cordon_sandbox::Outcome;

const HARNESS: &str = include_str!("cases/fidelity/harness.h");

/// Runs each case alone, and again with an overrun after it. Natively only the second is a fault.
fn check_cases(source: &str, build: fn(&Path) -> Native) {
    let dir = common::folder(&format!("{HARNESS}#line 1\n{source}"), &[]);
    let (program, native) = (common::load(dir.path()), build(dir.path()));
    let mut wrong = Vec::new();
    // Each kind of case has its bugs and whether it is unchecked: alone, and with the overrun.
    for (kind, expected) in
        [("FOLLOWS(", [(0, false), (1, false)]), ("STOPS(", [(0, true), (0, true)])]
    {
        for line in lines_with(source, kind) {
            let requests = [vec![line, 0], vec![line, 1]];
            if cfg!(target_arch = "x86_64") {
                assert_eq!(native.faults(&requests), [false, true], "line {line}, natively");
            }
            let outcomes = requests.each_ref().map(|request| program.run(request).unwrap());
            let screened = program.screen(&requests[0]).unwrap();
            let found = outcomes.each_ref().map(|it| (it.bugs.len(), it.is_unfinished()));
            if found != expected || (screened.bugs.len(), screened.is_unfinished()) != expected[0] {
                let faults = program.explain(&requests[0]).unwrap();
                let first = faults.first().map(ToString::to_string);
                wrong.push(format!("line {line}: {found:?} {first:?}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn each_imitated_call_acts_as_it_does_outside_the_sandbox() {
    check_cases(include_str!("cases/fidelity/imitations.c"), Native::with_sanitizer);
}

const EVERY_CALL: &str = include_str!("cases/fidelity/every_call.c");

#[test]
fn each_imitated_call_has_the_results_and_the_errors_that_it_has_outside_the_sandbox() {
    check_cases(EVERY_CALL, Native::with_sanitizer);
}

/// The wrappers for TLS libraries are left to the tests of servers, since a harness has no TLS.
#[test]
fn no_imitated_call_lacks_a_comparison() {
    let is_name = |letter: char| letter == '_' || letter.is_ascii_alphanumeric();
    let library = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../native/runtime/replay");
    let (mut calls, mut functions) = (Vec::new(), Vec::new());
    for file in std::fs::read_dir(library).unwrap().map(Result::unwrap) {
        let source = std::fs::read_to_string(file.path()).unwrap();
        let before = |text: &str, end| text.split(end).next().unwrap().to_owned();
        calls.extend(source.split(".number = SYS_").skip(1).map(|it| before(it, ',')));
        if !file.file_name().as_encoded_bytes().starts_with(b"tls") {
            let exported = source.split("\nEXPORTED ").skip(1).map(|it| before(it, '('));
            functions
                .extend(exported.map(|it| it.rsplit(|it| !is_name(it)).next().unwrap().to_owned()));
        }
    }
    assert!(calls.len() > 150 && functions.len() > 10, "the library's lists were found");
    let words = Vec::from_iter(EVERY_CALL.split(|it| !is_name(it)));
    // A real `sync` waits for every disk of the machine, and only the C library can call `vfork`.
    calls.retain(|it| {
        it != "sync" && it != "vfork" && !words.windows(2).any(|two| two == ["CALL", it])
    });
    // The last is C++'s, and has only random results.
    functions.retain(|it| !it.starts_with("cordon_") && it != "random_device_value");
    // Every case begins with this.
    functions.retain(|it| it != "__libc_start_main");
    functions.retain(|it| !words.windows(2).any(|two| two[0] != "CALL" && two[1] == it));
    assert_eq!((calls, functions), Default::default());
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
fn a_program_may_take_a_stored_pointer_apart() {
    check_cases(include_str!("cases/fidelity/top_bytes.c"), Native::with_sanitizer);
}

#[test]
fn recursion_that_fits_a_native_stack_is_never_a_fault() {
    check_cases(include_str!("cases/fidelity/stack.c"), Native::with_tail_calls);
}

#[test]
fn a_benign_request_that_the_sandbox_cannot_follow_is_a_warning_if_another_returns() {
    let source = r#"int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        return *data == 'w' && fopen("/etc/mime.types", "r");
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

static BUILDS: LazyLock<(common::Loaded, Native)> = LazyLock::new(|| {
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
    let is_noticed = outcome.is_unfinished() || !outcome.bugs.is_empty();
    assert!(!faults || is_noticed, "a crash is called clean");
    outcome
}

/// The control of every case in `differences.c`, which all share its start-up.
#[test]
fn a_request_that_meets_no_difference_is_clean() {
    assert!(BUILDS.0.run(&[0, 0]).unwrap().is_blank());
}

#[test]
fn a_use_after_munmap_is_a_fault() {
    for mark in ["/* munmap */", "/* first page */", "/* last page */"] {
        assert_eq!(agrees(mark, true).bugs.len(), 1, "{mark}");
    }
}

#[test]
fn a_division_of_vectors_by_zero_is_not_clean() {
    agrees("/* vector */", true);
}

#[test]
fn a_handler_that_cannot_recover_hides_no_fault() {
    assert_eq!(agrees("/* crash handler */", true).bugs.len(), 1);
}

#[test]
fn an_access_that_a_pages_protection_forbids_is_a_fault() {
    for mark in ["/* read-only */", "/* protected */"] {
        assert_eq!(agrees(mark, true).bugs.len(), 1, "{mark}");
    }
}

#[test]
fn a_program_may_rely_on_the_top_bytes_of_a_pointer_being_zeros() {
    for way in ["", " in a library call", " in arithmetic", " overwritten", " in a wide copy"] {
        assert!(agrees(&format!("/* top bits{way} */"), false).is_blank(), "{way}");
    }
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
    assert!(outcome.is_unfinished() || !outcome.bugs.is_empty(), "it must not pass as clean");
    let is_blocked = common::blocks(&program, b"1 too long", b"= too long");
    assert!(is_blocked, "a confirmed exploit is only unchecked");
}

#[test]
fn an_exploit_may_follow_a_pointer_whose_bytes_went_through_a_function() {
    let source = "static union { char *pointer; uint8_t bytes[8]; } value, copy;
    static int same(int byte) { return byte; }
    int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        value.pointer = calloc(1, 8);
        for (int i = 0; i < 8; i++) copy.bytes[i] = same(value.bytes[i]);
        return copy.pointer[size] = 1;
    }";
    assert!(common::blocks(&common::load_with(source, &[b"1"], ""), b"12345678", b"123456789"));
}

#[test]
fn start_up_may_rely_on_the_systems_files_in_a_service_without_unlisted() {
    agrees("/* start-up */", false);
}
