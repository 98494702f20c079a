# A rewind leaves the time zone that `gettimeofday` has stored

Ids: undo-262. Fixed.

**Found by** the test that rewinds across every modelled call, in its first run.

**How it showed.** The eight bytes at the call's second argument kept their new value.

**Cause.** The table has room for one output of each call.

**The fix.** The pass logs that argument too.

**Test.** `containment/crossing.rs`. It also fails if it does not make each call in `pass/undo_effects.cpp` that a rewind may cross.
