# A correct `sprintf` searched the shadow, and every thread

Ids: cc-400. Fixed.

**Found by** an independent test of [the fix for another thread's array](array-of-another-thread.md), which caused it. No release had it.

**How it showed.** In an armed server, a short `sprintf` into a thread-local or mapped buffer took 2 µs where it had taken 0.43. Into another thread's array, in a detector with 2,000 threads, it took 170 µs.

**Cause.** `sprintf` has no capacity, so 256 KB of addresses were searched for a mark. Any lent array that is watched has one at its end, and every thread's records were then searched.

**Fix.** With a capacity over 16 KB and no known object, the text is formatted in a trial, as it is for a known one. Only the bytes that it needs are then checked.

**Cost.** Such a call formats twice, and takes 0.53 µs with any number of threads. A call with a smaller capacity that exceeds a lent array still searches the threads.

**Test.** `testing/known-bugs/run cc-400`, which judges time. `a_call_is_checked_on_another_threads_array` shows that the overruns are still found.
