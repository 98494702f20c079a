# A short read after a shrunk block showed an earlier client's bytes

Ids: public-21. Partly fixed.

**Found by** the compiler's author, who made public-21's toy server read each header into 4,000 bytes, and trim that block with `realloc`. All three variants then got another client's password from a dormant server, and no signature was possible.

**Cause.** A block that shrinks [gets no margin of zeros](../decisions/short-reads.md#blocks-that-shrink), since programs read the bytes that it gave up. Where its owner had written none, those were the slot's earlier contents.

**The fix.** Once a block has shrunk, each reused slot of its size is cleared when it is handed out. The toy then leaks nothing.

**What remains.** A block that was allocated before its process first shrank one of that size is not cleared. Nothing says in advance which blocks will shrink, and clearing them all would cost every dormant server.

**Tests.** `a_short_read_finds_only_zeros` in `cordon-compiler`, and the test in its `known_bugs.rs` that names public-21.
