# A job that outlived its server was shown as one, and took the detector's post

Ids: clients-69, clients-72. Fixed.

**Found by** an independent test of the fixes to arming.

**How it showed.** A background job from `system` started a sidecar of its own when its server ended. The restarted server then lost the lot, and detected nothing.

**Cause.** Our first fix of [cc-8](executed-worker-is-unarmed.md) treated any program with the table as part of the server.

**Fix.** A program that cannot take the mailbox's lock is a guest. It obeys the table, but starts no sidecar [unless it serves](shell-worker-loses-sidecar.md), and is never taken for the server. It keeps its last table once the server has ended.

**Test.** `a_job_that_outlives_its_server_does_not_become_one`, in `crates/tools/cordon/tests/sidecar`.
