# A detector counts as protection although its worker can detect nothing

Ids: clients-65, clients-68. Open.

**Found by** an independent test of the fixes to arming.

**How it showed.** The status said protected while a detector's only worker was paused, or had been started by a shell as another user.

**Cause.** The sidecar watches only the server's main process. The second worker cannot reach the mailbox.

**Left to try.** Have each process that takes input say so in the mailbox, and count a server as detecting only while one of those runs.

**Test.** [`detector_with_useless_worker.py`](../../testing/known-bugs/cases/arming/detector_with_useless_worker.py).
