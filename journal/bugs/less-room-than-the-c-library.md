# Slips that the C library forgives corrupted a dormant server's data

Ids: cc-45. Partly fixed.

An independent test of real servers and their clients found it. `malloc(sizeof pointer)` for 24 bytes, and an old pointer kept after a `realloc` that shrinks, are harmless in a plain build. On a dormant server they spoiled other clients' data.

**Cause.** A slot could have 8 bytes less than the C library's block, and `realloc` moves a block that shrinks to another size of slot.

**Fix.** No slot has less room than the C library gives. A block therefore takes as much memory as it does there, which for about half of all small sizes is 16 bytes more than before.

**What is left.** A block that shrinks still moves. A slot cannot be split, so staying would make a cache of shrunk buffers many times larger. The sidecar could name the origins of tolerated uses after free, and only those would stay.

**Test.** `blocks_are_overrun_as_far_as_the_c_library_allows` in `crates/native/compiler/tests/programs/slips.c`. The rest is in `compiler/known_bugs.rs`.
