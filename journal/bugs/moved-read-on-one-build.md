# An over-read that has moved is signed on only one build

Ids: record-130, core-132. Partly fixed.

An independent test of the core found it.

**How it shows.** Two enrolled builds have one over-read, in functions of different names and in objects of different sizes. A detection gets 202 and one entry, and the other build's servers pass the exploit. If it came from an old detector, or was kept during the upgrade, the open build is the newest. `cordon retire --older` then succeeds, and the log says `in force` while no server stops the exploit.

**Cause.** `compare_builds`, in `crates/daemon/agent/src/shared/builds.rs`, takes only `Named` and `OtherBug` from the comparison. A read that shares neither its function nor its extent is `OtherRead`, which counts as no bug even if the detection `has_reads`. The input is then settled and dropped.

**A failed attempt.** The other build got signatures for every read that the input makes there. That [signed a harmless read](harmless-read-of-another-build.md) of a build without the bug, and was undone. It also missed a moved read if the same input made an overrun on that build (core-132).

**Fix.** If a reported read has no counterpart on another build of a real server, that build gets a signature for the input's first new read of the same class that its own detectors would report. That is a read of over 8 bytes, or of a block that is gone. It gets an entry of its own, and nothing claims that the two are one bug. The same holds if the first build has been retired, and beside an overrun.

**Cost.** Two more replays for such an input. A harmless read of over 8 bytes that `benign/` lacks can be signed this way, as it [already is](real-faults-in-legitimate-requests.md) once a detector meets it.

**What is left.** A read that the other build would not report by itself is still not signed there: one of up to 8 bytes, or a harness's unless its settings make it reportable. In both this case and the failed attempt's, the input makes a short read of another object in another function. Only the source says that one is the bug and the other harmless, so any rule would be a guess.

**Tests.** [`moved_read_on_one_build.py`](../../testing/known-bugs/cases/upgrades/moved_read_on_one_build.py), and the expected failure `moved_short_read_on_one_build.py`.
