# The undo log reads all the capacity that `strftime` is given

Ids: clients-139. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A legitimate request gave `strftime` a capacity that reached past its mapping, for a text that fitted. An unrelated signature made that request crash the server.

**Cause.** The checks allow a capacity that is too large, but `WritesCounted` in `undo_effects.cpp` saves all of it. `inet_ntop` is listed in the same way.

**The fix.** Both calls first run on trial, and only what they will write is saved. A date of over 4 KB commits. Armed code thus formats each twice.

**Test.** [`log_reads_a_stated_capacity.py`](../../testing/known-bugs/cases/servers/log_reads_a_stated_capacity.py).
