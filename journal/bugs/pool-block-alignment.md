# A listed pool's block lost its alignment

Ids: cc-30. Fixed.

An independent test of the compiler and the checks found it. A block of 32 bytes that was aligned to 32 got a stand-in aligned to 16, and an AVX store killed the server.

**Cause.** A stand-in was aligned to 16, or to 64 if its size was a multiple of that.

**Fix.** It keeps the block's alignment, up to the largest power of two that divides its size, and at most a page.

**Test.** `a_pools_blocks_keep_their_alignment` in `crates/native/compiler/tests/programs/slips.c`.
