# A freed block's advice hid the next block from a child

Ids: cc-112. Fixed.

An independent test of protected servers gave the lead. A program marked a large block with `MADV_DONTFORK`, and freed it. A later child crashed on the next block of that size, even while dormant. With `MADV_WIPEONFORK` it would have found zeros there.

**Cause.** The C library unmaps a large block, which ends the advice. Cordon's heap uses the slot again.

**Fix.** Once a program has given either advice for the heap, the release of any slot over 64 KB takes both back.

**Test.** `advice_ends_with_a_large_block` in `crates/native/compiler/tests/programs/forks.c`.
