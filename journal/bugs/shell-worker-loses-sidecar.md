# A worker behind a shell starts no new sidecar

Ids: clients-81. Open.

**Found by** an independent test of the fixes to arming.

**How it showed.** After its sidecar and standby were killed together, such a worker served a newly confirmed exploit.

**Cause.** Nothing tells it from [a job that has outlived its server](job-becomes-a-server.md).

**Left to try.** Have a sidecar that ends on purpose say so in the table, and let a guest replace any other.

**Test.** [`shell_worker_loses_sidecar.py`](../../testing/known-bugs/cases/arming/shell_worker_loses_sidecar.py).
