# `fread` on an unbuffered connection reads a byte at a time

Ids: cc-31. Open.

An independent test of the compiler and the checks found it. An upload of 1 MB took 666 ms while dormant, and 5 ms when plain.

**Cause.** `fdopen` makes a custom stream for a connection, and the C library never reads such a stream straight into the caller's memory.

**What to try.** Wrap `fread` and its kin, and read such a stream directly.

**Test.** `an_unbuffered_connection_is_read_in_one_piece` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
