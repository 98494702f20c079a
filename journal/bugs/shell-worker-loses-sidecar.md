# A worker or a successor behind a shell started no new sidecar

Ids: clients-80, clients-81. Fixed.

**Found by** an independent test of the fixes to arming.

**How it showed.** Once its sidecar had gone, such a program served a newly confirmed exploit, and went on blocking a revoked request.

**Cause.** Nothing told it from [a job that has outlived its server](job-becomes-a-server.md).

**Fix.** A guest that has bound a datagram port or accepted a client replaces a lost sidecar, and is a server from then on.

**Test.** [`shell_worker_loses_sidecar.py`](../../testing/known-bugs/cases/arming/shell_worker_loses_sidecar.py) and [`successor_behind_a_shell.py`](../../testing/known-bugs/cases/arming/successor_behind_a_shell.py).
