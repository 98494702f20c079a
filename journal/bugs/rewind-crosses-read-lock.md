# A rewind overwrites a writer's acknowledged work

Ids: undo-6. Fixed.

**Found by** an independent test of containment.

**How it showed.** A bank changed single accounts under a read lock and their own mutex, and several under the write lock. 899 attacks lost 644 transfers.

**Cause.** A read lock was forgotten at its release, whatever had been stored under it.

**The fix.** Readers' and writers' releases are counted apart. After any store or atomic operation under a read lock, a rewind takes that lock back, and goes ahead only if no writer has had it. If one has, the attack runs on or ends the worker.

**Test.** `containment/differential.rs`.
