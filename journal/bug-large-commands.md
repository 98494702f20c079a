# Some valid commands make a page that no host can fetch

Ids: ledger-5. Open.

**How it shows.** Twenty commands of 256 hosts each made a page of 649,448 bytes. Its receiver dropped it, and stayed at height 0. With 64 hosts in each, it
caught up.

**Cause.** `Batch::bytes` counts any command as 100 bytes, whatever it holds.

**The fix to try.** Count a command's encoded size, and let a page always hold at least one block.

**Test.** `crates/protocol/host/tests/host/known_bugs/large_commands.rs`.
