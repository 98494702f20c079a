# The watch on a pointer's top bytes ended replays that it could have followed

Ids: sandbox-22. Fixed.

The twin is gone, and [its case now passes](../runs/ported-cases.md). The rest of this file describes the time before that.

**How it showed.** [A watch](unnoticed-differences.md) ended the replay when a program tested a stored pointer's top bytes as a field. That made these over budget, with or without an overflow after them. None got a plain `allow` or a false signature.

1. A correct program stored a pointer in a union, set the union's last byte to zero, and tested it. No bug behind that test could be confirmed.
2. A request overwrote a pointer in a union with a number that equals it, and the program tested the number's top bytes. A client can work out that number, since every host has the same addresses. A confirmed exploit was then unchecked, not blocked.
3. An over-read went through a struct eight bytes at a time, and tested a top byte of each step, one of which was a pointer's. It could not be confirmed.

**Cause.** The watch did not ask whether the byte made any difference. It also took a word for a pointer for as long as its bytes were the same.

**Fix.** The watch is gone. [A second replay](../decisions/top-bytes.md) reads those bytes as zeros, and a fault that both replays have counts. Every write ends a pointer. All three cases are now followed.
An earlier attempt followed only the first case, and was undone because a later read that was not watched then got a false signature.

**Still open.** The second replay can miss a real fault in two ways. The request is then unchecked. The watch had followed most such requests, but it let false signatures through, which is worse.

- A 64-bit number that equals an address is taken for one, unless it was loaded in the same function. The client can send such a number in decimal, and its exploit can need that number's top bytes. Marking fewer numbers would bring back false signatures in programs that pass addresses as `uintptr_t`.
  A number that is stored as a `void *` is taken for an address if only its top 30 bits are those of one.
- A pointer is lost if its bytes go through a function or through arithmetic, one at a time, and are put together again.

Either can also happen in start-up. No exploit that uses the lost pointer can then get a signature, and `build` gives no warning. If that start-up cannot finish, `build` [refuses the program](top-bytes-still-counted.md), though it is correct. Such programs built before there was a second replay.

Most programs already give an attacker [a way to be unchecked](exploit-behind-budget.md).

**Test.** In `crates/sandbox/tests`, the last two cases of `top_bytes.c`, and in `fidelity.rs`, `an_exploit_that_overwrites_a_pointer_with_its_own_bytes_is_blocked` and `an_over_read_that_tests_a_top_byte_of_each_word_is_confirmed`.
Each open part is an expected failure in `fidelity.rs`, and those of start-up are in [`start_up_loses_a_pointer.py`](../../testing/known-bugs/cases/sandbox/start_up_loses_a_pointer.py).
