# A relaxed count of requests makes a null pointer end the worker

Ids: undo-133. Partly fixed.

**Found by** an independent test of [the fix for stores that were seen with no lock](unlocked-store-is-undone.md). It is a regression since commit 485952e9.

**How it shows.** Each request of a threaded server compares a relaxed counter with a limit, and adds to it. Beside four clients that each sent under 1,000 requests a second, it ended within six confirmed null pointers, in three runs of three. It used to outlive all 1,500. If the counter is in a mapping that processes share, the first attack ends the worker, though nobody reads the counter. That fix states this cost, without figures.

An armed loop of 50 million relaxed loads also takes 0.36 to 0.39 s, where it took 0.02 to 0.04 s. That has no test.

**Cause.** Any load by another thread forbids the rewind, and an addition in shared memory commits. No later remedy undoes the rest of the request and leaves the addition.

**The fix.** For a minute after each fault or new signature, a thread that reads a counter first waits for the requests that have added to it, as it would for a claimed lock. It waits at most 10 ms at a time, and about a sixteenth of its time in all. The threaded server above then outlived all 1,500 attacks. Just before the fix it ended within 12 to 46, in three runs.

**What is left.** The worker still ends if processes share the counter, or if a reader does not wait or gives up. One that has itself added to the counter does not wait, since two such would wait for each other.

An addition that may have been seen can only be subtracted or left. Subtracting it is [the old bug](unlocked-store-is-undone.md), which changed data, and so was worse. We tried undoing all the rest and leaving an addition in shared memory. A request that moved a private count there then counted it twice. Nothing tells such an addition from a statistic. Delaying the addition until the commit was not built: a legitimate request that reads the counter plainly would miss its own addition.

**Tests.** `testing/known-bugs/run undo-133` is an expected failure: its attack waits until it has been seen. `containment/sightings.c` has scenes for the wait and for the moved count.
