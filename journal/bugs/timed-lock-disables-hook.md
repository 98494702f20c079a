# A timed lock keeps the hook from being called

Ids: undo-28. Fixed.

**Found by** an independent test of containment.

**How it showed.** The worker ended where `recover` should have run.

**Cause.** The unlock was counted, and the lock was not.

**The fix.** The timed and trying forms of every lock have stand-ins.

**Test.** `the_hook_recovers_after_a_timed_lock`, in `containment/calls.c`.
