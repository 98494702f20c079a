# A rewind puts back other threads' data in an array of variable length

Ids: undo-29. Fixed.

**Found by** an independent test of containment.

**How it showed.** Another thread's 20 acknowledged additions to its shard, in an array of `main`, became 0.

**Cause.** Only variables of fixed size were noted, so the rest were restored with their frame.

**The fix.** One note covers all of a frame's variables of no fixed size, and stores to them are logged one by one.

**Test.** `another_threads_part_of_an_array_of_variable_length_stays`, in `containment/commits.c`.
