# The watch on a pointer's top bytes ends replays that it could follow

Ids: sandbox-22. Open.

**How it shows.** [The watch](bug-unnoticed-differences.md) makes these over budget, with or without an overflow after them. The sandbox had followed each before. None got a plain `allow` or a false signature.

1. A correct program stored a pointer in a union, set the union's last byte to zero, and tested it. No bug behind that test could be confirmed.
2. A request overwrote a pointer in a union with a number that equals it, and the program tested the number's top bytes. A client can work out that number, since every host has the same addresses. A confirmed exploit was then unchecked, not blocked.
3. An over-read went through a struct eight bytes at a time, and tested a top byte of each step, one of which was a pointer's. It could not be confirmed.

**Cause.** The watch did not ask whether the byte differs from a server's. It also takes a word for a pointer for as long as its bytes are the same, and takes each step of such a loop for a record.

**Tried without success.** Following a last byte that is zero in the sandbox too mended the first case. But a program that went on to read the byte before it, in a way that is not watched, then got a false signature.
That is worse than being unchecked, so the change was undone. For the other two cases every write, a library's too, would have to clear the watch. We did not try that.
We kept the watch, because it prevents a false signature, and most programs already give an attacker [a way to be unchecked](bug-exploit-behind-budget.md).

**Test.** `an_exploit_that_overwrites_a_pointer_with_its_own_bytes_is_blocked`, in `crates/sandbox/tests/fidelity.rs`, is expected to fail.
A control in [`last_byte_then_another.py`](../testing/known-bugs/cases/last_byte_then_another.py) fails with the change that was undone.
