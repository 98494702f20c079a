# A taint run did not pay for the ranges that the host copied

Ids: agent-36. Fixed.

**How it showed.** A request of 17 bytes made 4,000 over-reads of 64 KB with `memcpy`, and then an overflow. One replay took 27 ms, and the guard's check took 3.7 s, in a debug build on a busy machine.

**Cause.** The host looks up the taint of such a range byte by byte, and [the taint run](exploit-behind-one-value.md) paid the same fuel for a call of any size.

**Fix.** Each of those bytes costs as much fuel as an instruction.

**Test.** `a_taint_run_pays_for_the_ranges_that_the_host_copies` in `crates/sandbox/tests/unseen_reads.rs`.

**Cost.** With the least budget, a fault that follows more than 16 MB of such copies is unchecked and not held, unless its bug has a signature.
A taint run that uses up its fuel is still slow. In the same build, a request of 65 KB that used most of its budget took 2.5 s to check, against 0.11 s for one replay. One of 4 MB that made one pass over its bytes took 2.6 s too.
A request that outlasts the proxy's timeout is unchecked, so `block_unchecked` or `--fail closed` refuses it.
