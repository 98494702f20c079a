# Some valid commands made a page that no host could fetch

Ids: ledger-5. Fixed.

**How it showed.** Twenty commands of 256 hosts each made a page of 649,448 bytes. Its receiver dropped it, and stayed at height 0. With 64 hosts in each, it
caught up.

**Cause.** `Batch::bytes` counted any command as 100 bytes, whatever it held.

**Fix.** A command counts as its encoded size, and a page always has room for one block. The simulator now decodes messages with the agent's limits.

**Test.** `crates/protocol/host/tests/host/large_commands.rs`. It fails without the fix.

**Cost.** A command is encoded once more whenever its block is measured.
