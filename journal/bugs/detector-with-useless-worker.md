# A detector counts as protection although its worker can detect nothing

Ids: clients-65, clients-68. Fixed.

**Found by** an independent test of the fixes to arming.

**How it showed.** The status said protected while a detector's only worker was paused, or had been started by a shell as another user.

**Cause.** The sidecar watched only the server's main process. The second worker cannot reach the mailbox.

**Fix.** The sidecar also looks at the main process's children that run the same program. If there are any, one of them must be running and have the mailbox, or the server gives no sign of life. A debugger's stop counts as a pause too. This needs nothing of the runtime, so it covers servers of 0.2.0.

**Test.** [`detector_with_useless_worker.py`](../../testing/known-bugs/cases/arming/detector_with_useless_worker.py).
