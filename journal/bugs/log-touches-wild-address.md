# The undo log itself touches a wild address

Ids: undo-26. Fixed.

**Found by** an independent test of containment.

**How it showed.** A signed wild write by a relaxed atomic, or by a `memcpy` that ended its function, killed the server.

**Cause.** An addition was noted before it happened. The others crashed in the runtime or with no frame, and so had another site than in the replay.

**The fix.** An addition is noted afterwards, a store first touches its address in place, and a copy is never a tail call.

**Test.** `an_addition_that_crashed_is_not_subtracted`, `a_wild_write_has_one_site_whether_the_log_is_open_or_not`, in `containment/calls.c`.
