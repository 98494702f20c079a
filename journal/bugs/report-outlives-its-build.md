# A detector's report is lost if its build is retired while its agent is down

Ids: record-132. Fixed.

An independent test of the core found it.

**How it shows.** A detector stops an attack while its agent is down. Meanwhile an upgrade renames the bug, and `cordon retire --older` succeeds with a warning about that host. The agent returns, logs `unreproduced` with "a fresh copy has another fault on the recorded input", and drops the only copy. The new build has the bug, and gets no signature. A detection that the agent had already kept is carried over.

**Cause.** `prepare`, in `crates/daemon/agent/src/servers/reports.rs`, replays the report on the builds that are left. `other_name` accepts only a fault that shares its site or its object with the server's, and a renamed bug shares neither.

**Fix.** If the build lacks the reported site, a fault of the same class and direction stands for it, and one that is not revoked comes first. At first only a write did, for fear of signing a harmless read. But only reads that a server of the new build would stop and report by itself count: those of a freed block, or of over 8 bytes. So the signature is the one that a detector of that build would get from the same input.

**Tests.** [`report_outlives_its_build.py`](../../testing/known-bugs/cases/upgrades/report_outlives_its_build.py), and `reported_read_outlives_its_build.py` beside it.
