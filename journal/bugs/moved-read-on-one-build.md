# An over-read that has moved is signed on only one build

Ids: record-130, core-132. Open.

An independent test of the core found it.

**How it shows.** Two enrolled builds have one over-read, in functions of different names and in objects of different sizes. A detection gets 202 and one entry, and the other build's servers pass the exploit. If it came from an old detector, or was kept during the upgrade, the open build is the newest. `cordon retire --older` then succeeds, and the log says `in force` while no server stops the exploit.

**Cause.** `compare_builds`, in `crates/daemon/agent/src/shared/builds.rs`, takes only `Named` and `OtherBug` from the comparison. A read that shares neither its function nor its extent is `OtherRead`, which counts as no bug even if the detection `has_reads`. The input is then settled and dropped.

**A failed attempt.** The other build got signatures for every read that the input makes there. That [signed a harmless read](harmless-read-of-another-build.md) of a build without the bug, and was undone. It also missed a moved read if the same input made an overrun on that build (core-132), which has no case of its own. A fix must show that the two reads are one bug.

**Test.** [`moved_read_on_one_build.py`](../../testing/known-bugs/cases/upgrades/moved_read_on_one_build.py), an expected failure.
