# A rewind undoes a store that another thread has read with no lock

Ids: contain-9, K2. Partly fixed.

**Found by** a review of the design.

**How it showed.** Another thread reads a relaxed counter that an unanswered attack has raised, and the rewind lowers it. The same holds for volatile variables, and for shared memory with no lock.

**Cause.** Nothing tells the runtime of such a read.

**The fix.** Armed code now reports each use of an atomic or volatile variable, and no rewind goes ahead if another thread has used one that it would change. `runtime/contain/sightings.c` has the protocol. That includes a store over the attack's addition, which a rewind used to leave at -1, and an addition to its store. A relaxed addition in memory that another process may have now commits, as a store there did.

Committing at each relaxed operation would have left Redis with no checkpoint, since it counts every allocation that way.

**The cost.** Such an attack runs on, or ends its worker. That is likely if every request adds to a counter that other requests read, or that processes share. Each atomic or volatile access in armed code makes a call, and a request's first change to each variable takes two more atomic operations. That was not timed.

**What is left.** Nothing reports a plain load, a load in unchecked code or in code that an earlier version compiled, or another process's read of a plain store. Threads may not share plain variables with no lock. Between processes, only committing at every store to a mapping would do, and that would leave half of each attack in a mapped file. An exchange cannot be repeated as a load can, so it is missed if the attack's change comes in the few instructions before it, and the whole rewind in the few after it.

**A failed attempt.** We refused a rewind if the request had taken no lock, and had stored to a shared mapping, or to a global in a process with threads (the commit "Try refusing to undo plain stores that others could read"). Even that leaves out the heap. Ten other tests of containment failed, because most such stores are read by nobody. Their attacks ran on with all their effects, or ended the worker: 130 in the differential test, in place of 123.

**Tests.** `containment/sightings.c`. The expected failure is `a_count_that_another_thread_has_seen_stays`, in `containment/scenes.rs`, which makes a plain store.
