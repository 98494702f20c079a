# A 128-bit division by zero was never confirmed

Ids: servers-7. Fixed.

**How it showed.** The server died of `SIGFPE`, and the replay was clean.

**Cause.** Only divisors of up to 64 bits were checked, and the host's routine for wider ones ended the replay as if the program had exited.

**Fix.** A 128-bit divisor is checked too. A host function that cannot go on now leaves the replay unfinished.

**Test.** `a_128_bit_division_by_zero_is_a_fault` in `crates/sandbox/tests/overflows.rs`.

**Cost.** None.
