//! Tests stack overflows and wide divisions that kill a server.

mod common;

use std::sync::LazyLock;

use common::{Blank, Loaded, Native, outcome};
use cordon_sandbox::Fault;

const SOURCE: &str = include_str!("cases/overflows.c");

static PROGRAM: LazyLock<Loaded> =
    LazyLock::new(|| common::load(common::folder(SOURCE, &[]).path()));
static NATIVE: LazyLock<Native> =
    LazyLock::new(|| Native::with_sanitizer(common::folder(SOURCE, &[]).path()));

fn request(letter: u8, number: i64) -> Vec<u8> {
    [&[letter][..], &number.to_le_bytes()].concat()
}

/// Returns the one fault of a request, after checking it and a clean control against a native build.
fn fault(letter: u8, clean: i64, faulty: i64) -> Fault {
    let requests = [clean, faulty].map(|number| request(letter, number));
    assert_eq!(NATIVE.faults(&requests), [false, true]);
    assert!(outcome(&PROGRAM, &requests[0]).is_blank());
    let [fault] = PROGRAM.explain(&requests[1]).unwrap().try_into().expect("one fault");
    fault
}

#[test]
fn endless_recursion_with_a_struct_in_its_frame_is_a_fault() {
    assert_eq!(fault(b'e', 2, 0).kind, "stack-overflow");
}

#[test]
fn endless_recursion_with_a_buffer_that_the_optimizer_removes_is_a_fault() {
    assert_eq!(fault(b'p', 0, 1).kind, "stack-overflow");
}

#[test]
fn two_recursions_that_overflow_the_stack_together_are_a_fault() {
    assert_eq!(fault(b'n', 2000, 6000).kind, "stack-overflow");
}

#[test]
fn recursion_through_an_inlined_function_that_others_may_call_is_a_fault() {
    assert_eq!(fault(b'v', 4000, 12000).kind, "stack-overflow");
}

#[test]
fn recursion_through_a_pointer_that_the_optimizer_follows_is_a_fault() {
    assert_eq!(fault(b'c', 4000, 12000).kind, "stack-overflow");
}

#[test]
fn a_stack_overflow_is_placed_in_a_function_that_ran() {
    let [fault] = PROGRAM.explain(&request(b'w', 0)).unwrap().try_into().expect("one fault");
    assert_eq!((fault.kind, &*fault.function, fault.object), ("stack-overflow", "walk", None));
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_128_bit_division_by_zero_is_a_fault() {
    for letter in *b"dr" {
        assert_eq!(fault(letter, 3, 0).kind, "FPE");
    }
}
