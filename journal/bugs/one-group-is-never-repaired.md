# An exploit of 34 KB does not cross a link that carries one of 60 KB

Ids: stress-31. Fixed.

**Found by** an independent test of [the fix for long messages](long-message-never-arrives.md), which left this out.

**How it shows.** Across 10 Mbit/s with 20 ms of queue (25 KB), a kept detection of 34 KB was unconfirmed after 49 s, with every host ready, in 3 runs of 3. One of 60 KB crossed in 0.4 s. Version 0.2.0 fails at 60 KB too.

**Cause, from reading the code.** `is_long` in the link's `fragmented_message.rs` needs over 32 shards. A message of one group is therefore never repaired, and each repeat loses the same tail. A module's chunks are about that size, so they may stall too, which was not tested.

**Fix.** A message of over 10 shards is now long. That is TCP's first window, so a path that cannot queue as much carries little else.

**Cost.** A module's chunks share the 32 MiB that a sender keeps.

**Test.** `testing/known-bugs/run stress-31`.
