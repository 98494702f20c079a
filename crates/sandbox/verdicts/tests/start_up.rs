//! Tests that start-up runs once, and that every request begins from the state that it left.

mod common;

use common::{Blank, outcome};
use cordon_sandbox::build;

const HARNESS: &str = "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size)";
const INITIALIZE: &str = "int LLVMFuzzerInitialize(int *count, char ***words)";

#[test]
fn every_request_finds_the_state_of_start_up_whatever_came_before() {
    let program = common::load(common::folder(include_str!("cases/start_up.c"), &[b"-"]).path());
    let request = |letter: u8| vec![letter; 4500];
    let faults = b"1234".map(|letter| outcome(&program, &request(letter)));
    assert!(faults.iter().all(|fault| fault.bugs.len() == 1));
    for &letter in b"sfcpFRPX1234" {
        let first = outcome(&program, &request(letter));
        assert_eq!(first.bugs.is_empty(), letter.is_ascii_alphabetic(), "{}", letter as char);
        assert!(!first.is_unfinished());
        assert!(outcome(&program, b"-").is_blank(), "after {}", letter as char);
        outcome(&program, &request(letter));
        assert_eq!(b"1234".map(|letter| outcome(&program, &request(letter))), faults);
    }
}

#[test]
fn a_harness_that_never_returns_fails_the_build_with_the_reason() {
    let refusal = |source: String| {
        let source = format!("#include <assert.h>\n{source}");
        build(common::folder(&source, &[b"a", b"b"]).path()).unwrap_err().to_string()
    };
    for (source, reasons) in [
        (format!("{INITIALIZE} {{ assert(!words); }} {HARNESS} {{}}"), ["start-up", "!words"]),
        (format!("{HARNESS} {{ exit(1); }}"), ["no benign request returns", "benign/0"]),
        (format!("{HARNESS} {{ assert(size > 1); }}"), ["no benign request returns", "aborts"]),
        (format!("{HARNESS} {{ __builtin_trap(); }}"), ["no benign request returns", "ends"]),
    ] {
        let refusal = refusal(source);
        assert!(reasons.iter().all(|reason| refusal.contains(reason)), "{refusal}");
    }
    let sometimes = format!("{HARNESS} {{ if (*data == 'a') exit(0); return 0; }}");
    build(common::folder(&sometimes, &[b"a", b"b"]).path()).unwrap();
}

#[test]
fn a_fault_during_start_up_is_a_warning_and_no_fault_of_any_request() {
    let source = format!(
        "static char *name; static int ready;
         {INITIALIZE} {{ name = malloc(4); ready = 1; return name[4]; }}
         {HARNESS} {{ return name[size * ready]; }}"
    );
    let dir = common::folder(&source, &[b"a"]);
    assert!(build(dir.path()).unwrap().warnings[0].starts_with("start-up trips a fault"));
    let program = common::load(dir.path());
    assert_eq!([&b"abc"[..], b"abcd"].map(|request| outcome(&program, request).bugs.len()), [0, 1]);
}

/// nginx does this when an array moves. If the quick copy gave up on it, every request would need
/// the slower copy.
#[test]
fn start_up_may_move_a_pointer_from_one_block_to_another() {
    let source = format!(
        "static char *cursor;
         {INITIALIZE} {{ char *old = malloc(4), *new = malloc(8); cursor = old + 2; cursor += new - old; }}
         {HARNESS} {{ return cursor[size]; }}"
    );
    let dir = common::folder(&source, &[b"a"]);
    assert_eq!(build(dir.path()).unwrap().warnings, [""; 0]);
    let program = common::load(dir.path());
    assert_eq!([5, 6].map(|size| outcome(&program, &vec![0; size]).bugs.len()), [0, 1]);
}

#[test]
fn a_program_loads_even_if_its_cache_cannot_be_written() {
    let service = common::sample_service("mailgate");
    let module = build(&service).unwrap().path;
    let program =
        cordon_sandbox::Program::load(&module, &service.join("service.toml/code")).unwrap();
    let attack = cordon_fixtures::service("mailgate").unwrap().attack("long-header", 0);
    assert_eq!(common::bugs(&program, &attack).len(), 1);
}
