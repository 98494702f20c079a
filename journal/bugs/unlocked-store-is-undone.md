# A rewind undoes a store that another thread has read with no lock

Ids: contain-9, K2. Open.

**Found by** a review of the design.

**How it showed.** Another thread reads a relaxed counter that an unanswered attack has raised, and the rewind lowers it. The same holds for volatile variables, and for shared memory with no lock.

**Cause.** Nothing tells the runtime of such a read.

**Why it is open.** Committing at each relaxed operation would leave Redis with no checkpoint, since it counts every allocation that way. We did not build that.

**Test.** The expected failure `a_count_that_another_thread_has_seen_stays`, in `containment/scenes.rs`.
