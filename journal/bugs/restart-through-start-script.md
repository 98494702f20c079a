# A restart through the start script left a sidecar behind

Ids: clients-82. Fixed.

**Found by** an independent test of the fixes to arming.

**How it showed.** After three restarts the host showed four servers, one of them a detector that did not exist.

**Cause.** The sidecar [stayed for as long as its server's first process lived](restart-through-a-shell.md), even once another `cordon run` had given that a new table.

**Fix.** It stays only while that process has this sidecar's table.

**Test.** [`restart_through_start_script.py`](../../testing/known-bugs/cases/arming/restart_through_start_script.py).
