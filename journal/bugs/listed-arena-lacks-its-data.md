# A listed arena that is saved whole loses its data

Ids: cc-47. Open.

An independent test of real servers and their clients found it. Acknowledged records were zeros in the saved file, even while dormant. Rolling the arena back to a block aborted the server.

**Cause.** Each block of a listed pool is replaced by a stand-in elsewhere, so the arena never gets the bytes.

**Failed attempts.** We gave callers the pool's own blocks. The arena then had its data, but an overrun of a pool's block was no longer found, which is the only reason to list a pool.

We then tried to refuse such a pool at its build. A long read was flagged if it covered a block whose stand-in held other bytes. That caught a saved arena, but also a correct program that reset its arena and used it as a buffer, since Cordon never sees a reset. It missed an arena that no sample saves, as when that happens on a timer or at exit. The manual says not to list such a pool.

**Test.** `a_listed_arena_holds_its_blocks_bytes` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
