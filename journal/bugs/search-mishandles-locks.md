# A pipelined attack deadlocks two threads, or leaves a recursive mutex locked

Ids: undo-3, undo-10. Fixed.

**Found by** an independent test of containment.

**How it showed.** With locks taken hand over hand, another client waited 2 s and the worker ended. With a recursive mutex that was held across the read, nobody was served again.

**Cause.** The search kept the inner lock but had forgotten the outer. A kept lock had a flag, and no depth.

**The fix.** Before it undoes anything, the search takes every lock that the answered requests took, in their order, or does not start. Each has a depth. A run that looks for the guilty client lets go of all its locks if it waits 50 ms for one, and starts again.

**Test.** `a_search_keeps_the_outer_lock_as_well_as_the_inner`, in `containment/commits.c`. The recursive banks of `containment/differential.rs`.
