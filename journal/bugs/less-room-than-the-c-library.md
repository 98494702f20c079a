# Slips that the C library forgives corrupted a dormant server's data

Ids: cc-45. Partly fixed.

An independent test of real servers and their clients found it. `malloc(sizeof pointer)` for 24 bytes, and an old pointer kept after a `realloc` that shrinks, are harmless in a plain build. On a dormant server they spoiled other clients' data.

**Cause.** A slot could have 8 bytes less than the C library's block, and `realloc` moves a block that shrinks to another size of slot.

**Fix.** No slot has less room than the C library gives. A block therefore takes as much memory as it does there, which for about half of all small sizes is 16 bytes more than before.

A block that shrinks keeps its slot, whether the server is dormant or armed, so a detector no longer sees a use after free there. A harness still moves it, as AddressSanitizer does. The cost is up to 32 MB for each size of slot from which a program shrinks blocks, and 64 MB in all.

**What is left.** A block that shrinks to under half its slot still moves, once the live blocks of that size waste 32 MB, or those of all sizes 64 MB. A slot cannot be split. With no limit, a correct cache of 100,000 buffers that were trimmed from 4,000 bytes to 16 would take 400 MB, where a plain build takes 3 MB.

**Failed attempt.** We kept every shrunk block in place, and gave the slot's unused pages back to the kernel. The expected failure passed, but `a_cache_of_shrunk_blocks_stays_small`, a correct program, failed. A slot of a page or less has no page to give, so each block kept all of it.

**Test.** `blocks_are_overrun_as_far_as_the_c_library_allows` in `crates/native/compiler/tests/programs/slips.c`, and `a_block_that_shrinks_stays_where_it_is` in `compiler/ordinary.rs`. The rest is `any_number_of_shrunk_blocks_stay_where_they_are` in `compiler/known_bugs.rs`, which is expected to fail.
