# A listed arena that is saved whole loses its data

Ids: cc-47. Open.

An independent test of real servers and their clients found it. Acknowledged records were zeros in the saved file, even while dormant. Rolling the arena back to a block aborted the server.

**Cause.** Each block of a listed pool is replaced by a stand-in elsewhere, so the arena never gets the bytes.

**Failed attempt.** We gave callers the pool's own blocks. The arena then had its data, but an overrun of a pool's block was no longer found, which is the only reason to list a pool.

**What to try.** Stand-ins cannot give this. `cordon service build` could refuse a pool whose own memory a benign sample reads under a stand-in. The manual says not to list such a pool.

**Test.** `a_listed_arena_holds_its_blocks_bytes` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
