# Endless recursion with a struct in its frame was never confirmed

Ids: sandbox-8. Fixed.

**How it showed.** A 10-byte request crashed the server, and every host answered `not_an_exploit`. Two nested recursions of 7 MB each were called clean.

**Cause.** The estimate counted such a struct as 8 bytes, so the module's own stack ran out first. Each cycle of functions had its own count.

**Fix.** The frames are [measured](legal-recursion.md), and added up over all cycles. The module's stack is 96 MB, and has three times as many slots for variables, so that it outlasts a native one with the smallest frames.

**Test.** The three tests of recursion in `crates/sandbox/tests/overflows.rs`.

**Cost.** A replay has 2.9 million slots for heap blocks, where it had 3.4 million.
