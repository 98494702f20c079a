# A thread that blocks all signals died of a signed wild access

Ids: cc-18. Fixed.

An independent test of the compiler and the checks found it. A read through an unmapped pointer killed a detector with no report, and a server that had the signature.

**Cause.** Only the handler of SIGSEGV sees such an access, and the kernel runs none for a blocked crash.

**Fix.** `sigprocmask` and `pthread_sigmask` leave SIGSEGV and SIGFPE open. A program that reads its mask back can tell.

**Test.** `wild_with_every_signal_blocked` in `crates/native/compiler/tests/programs/disguises.c`.
