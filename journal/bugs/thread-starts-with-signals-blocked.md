# A crash was never named in a thread that started with its signals blocked

Ids: cc-265. Fixed.

**Found by** following a lead from cc-18.

**How it showed.** A thread got its mask from `pthread_attr_setsigmask_np`. An access to unmapped memory then killed the process, with no fault, even on a detector.

**Cause.** The kernel runs no handler for a crash whose signal is blocked. Only `sigprocmask` and `pthread_sigmask` kept those signals open.

**Fix.** That call does too. A crash inside a signal's handler whose `sa_mask` has every signal still goes unnamed. Nothing could be undone there, so the worker would end anyway.

**Test.** `a_crash_is_named_in_a_thread_that_starts_with_every_signal_blocked` in `crates/native/compiler/tests/compiler/overruns.rs`.
