# An unlocked read locks its stream, and hangs `fflush(NULL)`

Ids: undo-130. Fixed.

**Found by** an independent test of [the checkpoints at unlocked reads](own-reads-with-no-checkpoint.md). It is a regression since commit 485952e9.

**How it shows.** One thread waits in `fgets_unlocked` on a pipe. Another calls `fflush(NULL)`, as programs do before a fork, and hangs. It takes no signature and no attack.

**Cause.** `undo_effects.cpp` gives the `_unlocked` reads and `__uflow` the stand-ins of `fgets`, `fread` and `getc`, which call the functions that lock. A dormant function that may be armed during its read uses them too.

**The fix.** Those reads have stand-ins of their own, which take no lock.

**Test.** `testing/known-bugs/run undo-130`.
