# `fread` on an unbuffered connection read a byte at a time

Ids: cc-31. Fixed.

An independent test of the compiler and the checks found it. An upload of 1 MB took 666 ms while dormant, and 5 ms when plain.

**Cause.** `fdopen` makes a custom stream for a connection, and the C library never reads such a stream straight into the caller's memory.

**Fix.** The runtime wraps `fread` and its kin. For such a stream, the library gives the first byte and any that were put back, and the rest is read directly.

**Test.** `an_unbuffered_connection_is_read_in_one_piece` in `crates/native/compiler/tests/compiler/ordinary.rs`.
