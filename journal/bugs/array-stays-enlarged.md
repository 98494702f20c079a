# One attack turns a signature off until the server restarts

Ids: undo-22. Fixed.

**Found by** an independent test of containment.

**How it showed.** After one attack that could not be undone, 20 of 20 exploits were served.

**Cause.** A lasting array or block kept its larger bounds.

**The fix.** The room is on loan until the thread's next input or wait. Later requests may read what was left in it. Noting that in the table of 256 spills filled it, and ended gearmand, so each block keeps its own entry. A block keeps its room if the program has asked `malloc_usable_size`, since it may then use it.

**Test.** `a_lasting_array_or_block_gets_its_bounds_back`, in `containment/remedies.c`.
