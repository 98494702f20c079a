# A slow request holds a newly armed server to 100 connections a second

Ids: undo-142. Fixed.

**Found by** an independent test of [the wait of a counter's readers](counted-request-ends-worker.md). It is a regression since commit 485952e9.

**How it shows.** A server has a thread for each connection, which reads a relaxed counter under a lock. Just after a signature for another bug, a legitimate request adds to that counter and computes for a while. Meanwhile 100 other requests take 1 s, where they took under 0.03 s.

**Cause.** `await_additions` in `sightings.c` keeps its allowance for each thread, and a new thread starts with the whole 10 ms. So short threads are not held to a sixteenth of their time. They also wait while they hold the program's locks, so the waits add up.

**Fix.** All threads' first waits share one allowance, and each thread goes on from what was left.

**Test.** `testing/known-bugs/run undo-142`.
