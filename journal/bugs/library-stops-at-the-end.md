# The C library took the end of an object for the end of a text

Ids: sandbox-24. Fixed.

**How it showed.** A program passed a block with no terminator to `strtod`, and divided by the result. With glibc a digit followed the block, and the program ran without harm. The guard reported the division.
An exploit that needed that digit got a plain `allow`. `strtold`, `sscanf`, `%.*s` and a `0x` at the end of `strtol`'s text did the same.

**Cause.** AddressSanitizer does not check those reads, so the sandbox's library stopped at the end of the object and read nothing. No byte counted as unknown, and [no proof](signature-from-a-guess.md) was asked for.
Likewise, a pointer that was loaded from outside an object was null, and did not count as unknown, after 32 other accesses that AddressSanitizer would miss.

**Fix.** Those functions read the byte, without reporting it. Such a pointer counts as unknown.

**Test.** The first two tests in `crates/sandbox/tests/unseen_reads.rs`, which also run the program natively.

**Cost.** A request for which one of those functions runs off the end of an object is unchecked, even if it is in `benign/`. If it goes on to overflow something, the guard no longer holds and reports it, so it passes until a detector has got that bug a signature.
Terminate the text, in the harness if the server does so. Through a wild pointer they now fault, as they do natively.
