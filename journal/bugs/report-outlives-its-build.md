# A detector's report is lost if its build is retired while its agent is down

Ids: record-132. Partly fixed.

An independent test of the core found it.

**How it shows.** A detector stops an attack while its agent is down. Meanwhile an upgrade renames the bug, and `cordon retire --older` succeeds with a warning about that host. The agent returns, logs `unreproduced` with "a fresh copy has another fault on the recorded input", and drops the only copy. The new build has the bug, and gets no signature. A detection that the agent had already kept is carried over.

**Cause.** `prepare`, in `crates/daemon/agent/src/servers/reports.rs`, replays the report on the builds that are left. `other_name` accepts only a fault that shares its site or its object with the server's, and a renamed bug shares neither.

**Fix.** If the build lacks the site of a reported write, a faulting write of the same class stands for it.

**What is left.** A reported read is still dropped, since nothing tells it from a harmless read of the new build.

**Test.** [`report_outlives_its_build.py`](../../testing/known-bugs/cases/upgrades/report_outlives_its_build.py). `reported_read_outlives_its_build.py`, beside it, is an expected failure.
