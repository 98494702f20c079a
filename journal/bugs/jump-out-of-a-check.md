# A time-out's jump out of a check turned a signature off

Ids: cc-48. Fixed.

An independent test of real servers and their clients found it. After some `siglongjmp`s from a SIGALRM handler, a confirmed overrun of a global was served, and `fork` hung.

**Cause.** The jump left the search for globals with its lock held and its flag set.

**Fix.** That search takes no lock. Building its index, arming, and marking older blocks hold signals while they have theirs. The index takes 32 bytes for each global, where it took 8.

**Test.** `a_global_is_overrun_after_time_outs` in `crates/native/compiler/tests/programs/slips.c`.
