# A job that binds a socket is shown as a server

Ids: undo-103. Fixed.

**Found by** an independent test of the fixes to arming.

**How it showed.** A background job from `system` bound a datagram socket to port 0, and served nobody. Once its server had ended, the host showed the job as a server.

**Cause.** Any call of `bind` [let a guest replace its sidecar](shell-worker-loses-sidecar.md), which brought [an earlier bug](job-becomes-a-server.md) back for such jobs.

**Fix.** Only `accept` counts, and binding a datagram socket to a port other than 0.

**Test.** [`job_that_binds.py`](../../testing/known-bugs/cases/arming/job_that_binds.py).
