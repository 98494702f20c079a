# An over-read that has moved is signed on only one build

Ids: record-130, core-132. Partly fixed.

An independent test of the core found it.

**How it shows.** Two enrolled builds have one over-read, in functions of different names and in objects of different sizes. A detection gets 202 and one entry, and the other build's servers pass the exploit. If it came from an old detector, or was kept during the upgrade, the open build is the newest. `cordon retire --older` then succeeds, and the log says `in force` while no server stops the exploit.

**Cause.** `compare_builds`, in `crates/daemon/agent/src/shared/builds.rs`, takes only `Named` and `OtherBug` from the comparison. A read that shares neither its function nor its extent is `OtherRead`, which counts as no bug even if the detection `has_reads`. The input is then settled and dropped.

**A failed attempt.** The other build got signatures for every read that the input makes there. That [signed a harmless read](harmless-read-of-another-build.md) of a build without the bug, and was undone. It also missed a moved read if the same input made an overrun on that build (core-132).

**A second failed attempt.** The other build got a signature only for the input's first new read of the same class that its own detectors would report: one of over 8 bytes, or of a block that is gone. It is the commit *Sign a moved or renamed read that its build's own detectors would report*. That stopped the exploit in all four set-ups that were tried, and spared the harmless read. But nothing links the two entries, so [a revocation lifted only one](revocation-misses-a-moved-read.md) again. To link them by so little would let a revocation or an upgrade take one bug for another.

**Fix.** That rule stays for a real server's input whose own build has been retired, since there is then no second entry, and the input would otherwise be lost. It costs two more replays. A harmless read of over 8 bytes that `benign/` lacks can be signed this way, as it [already is](real-faults-in-legitimate-requests.md) once a detector meets it.

**What is left.** While both builds are enrolled, the other gets its signature only once one of its own detectors meets the attack. A read of up to 8 bytes never does.

**Tests.** The case `upgrades/moved_read_outlives_its_build.py`, and the expected failure [`moved_read_on_one_build.py`](../../testing/known-bugs/cases/upgrades/moved_read_on_one_build.py).
