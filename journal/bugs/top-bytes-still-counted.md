# Some faults still counted that needed a pointer's top bytes

Ids: sandbox-26. Fixed.

**How it showed.** After [the second replay](../decisions/top-bytes.md) replaced the watch, these programs had a false fault that could be signed. The watch had refused the first at `build`, and left the others unchecked.

1. Start-up requires a pointer's top bytes to be zeros. It also trips any fault, such as a harmless over-read, or rebuilds a pointer from its bytes.
2. A request tests the top bytes of a pointer that is over 32 MB into a huge block, or over 4 KB outside its object.
3. A request tests the top bytes of a pointer that it has stored again as a `double`.

**Cause.** If the start-up that reads zeros had a fault or did not finish, the second replay silently began from the first snapshot. A pointer was marked only if it was near its object, a rule that was meant for numbers. A store of a `double` cleared the marks.

**Fix.** The second replay always begins from its own start-up, which must finish. A pointer is marked at any distance from its object. A `double` is marked like a 64-bit number.

**Test.** In `crates/sandbox/tests/fidelity.rs`, `a_fault_in_start_up_does_not_make_the_top_bytes_that_it_read_count` and `a_start_up_that_cannot_finish_with_zeros_in_top_bytes_is_refused`, and three cases of `top_bytes.c`.

**Cost.** `build` refuses a correct program whose start-up [loses a pointer](pointer-watch-stops-too-much.md) in the second replay and then cannot finish. If it does finish, the requests that use that pointer are unchecked. Services must be rebuilt.
