# Writes to start-up's memory escaped the limit on the guard's further replays

Ids: sandbox-14. Fixed.

**How it showed.** This was found by reading the code. A request could make a tolerated read, compare the byte, and write one byte in each KB of a table of 16 MB that start-up had made. The guard would replay it with all 256 values, and copy the whole table back after each, which is 4 GB for a request of one byte.

**Cause.** [The fix for sandbox-12](probes-cost-too-much.md) charged each replay for the stack and heap that it took, but not for the part of start-up's memory that had to be restored.

**Fix.** That is charged too.

**Test.** `a_request_that_spoils_much_of_start_ups_memory_is_not_replayed_with_every_value` in `crates/sandbox/tests/reads.rs`.

**Cost.** With the least budget, a request that compares an unknown byte is unchecked if it also writes all over 4 to 8 MB of that memory.
