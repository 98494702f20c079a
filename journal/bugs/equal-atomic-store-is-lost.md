# A rewind loses another thread's equal atomic store

Ids: undo-54, undo-72, undo-73. Fixed.

**Found by** an independent attack on the first fix.

**How it showed.** The attack set a flag, another client set it too and was answered, and the rewind cleared it. A second attack did the same with another process, and with a volatile word.

**Cause.** An unchanged value was taken to mean that nobody else had stored.

**The fix.** A table says which thread last stored to each variable. It costs one exchange for each atomic or volatile store in armed code with threads. Such a store to shared memory commits, [which has a price](shared-volatile-store-commits.md). At first, [variables could share an entry](unrelated-store-halves-a-rewind.md).

**Test.** `another_threads_equal_atomic_store_stays`, in `containment/commits.c`.
