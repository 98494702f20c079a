# Signals stay blocked after a stopped wild access

Ids: undo-11. Fixed.

**Found by** an independent test of containment.

**How it showed.** A server whose crash handler blocks every signal never heard SIGTERM again.

**Cause.** The rewind restored the handler's mask.

**The fix.** Every jump out of the handler restores the mask of the code that crashed.

**Test.** `a_stopped_crash_leaves_no_signal_blocked`, in `containment/calls.c`.
