# Some of a program's own reads take no checkpoint

Ids: clients-134. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A confirmed overrun was answered, and a null pointer ended the worker, if the server read through a pointer to `read`, with `fgets_unlocked` or `getc_unlocked`, or with `std::getline` on its own `std::streambuf`.

**Cause.** The pass gives stand-ins only to direct calls of listed functions. These count as [reads in an unchecked library](reads-with-no-checkpoint.md), but here the owner has no library to rebuild.

**The fix.** The `_unlocked` calls and `__uflow` have stand-ins. A call through a pointer gets one if its target is `read`, `recv`, `write` or `send`. What remains now counts as [undo-12](reads-with-no-checkpoint.md): a `std::streambuf` returns into the unchecked libstdc++, and a tail call through a pointer leaves no frame for a checkpoint.

**Test.** [`own_reads_with_no_checkpoint.py`](../../testing/known-bugs/cases/servers/own_reads_with_no_checkpoint.py).
