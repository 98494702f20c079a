# A relaxed count of requests makes a null pointer end the worker

Ids: undo-133. Open.

**Found by** an independent test of [the fix for stores that were seen with no lock](unlocked-store-is-undone.md). It is a regression since commit 485952e9.

**How it shows.** Each request of a threaded server compares a relaxed counter with a limit, and adds to it. Beside four clients that each sent under 1,000 requests a second, it ended within six confirmed null pointers, in three runs of three. It used to outlive all 1,500. If the counter is in a mapping that processes share, the first attack ends the worker, though nobody reads the counter. That fix states this cost, without figures.

An armed loop of 50 million relaxed loads also takes 0.36 to 0.39 s, where it took 0.02 to 0.04 s. That has no test.

**Cause.** Any load by another thread forbids the rewind, and an addition in shared memory commits. No later remedy undoes the rest of the request and leaves the addition.

**Test.** `testing/known-bugs/run undo-133` is an expected failure.
