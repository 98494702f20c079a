# An over-read that has moved is signed on only one build

Ids: record-130. Fixed.

An independent test of the core found it.

**How it shows.** Two enrolled builds have one over-read, in functions of different names and in objects of different sizes. A detection gets 202 and one entry, and the other build's servers pass the exploit. If it came from an old detector, or was kept during the upgrade, the open build is the newest. `cordon retire --older` then succeeds, and the log says `in force` while no server stops the exploit.

**Cause.** `compare_builds`, in `crates/daemon/agent/src/shared/builds.rs`, takes only `Named` and `OtherBug` from the comparison. A read that shares neither its function nor its extent is `OtherRead`, which counts as no bug even if the detection `has_reads`. The input is then settled and dropped. `detect_afresh` does sign that read if the first build has been retired.

**Fix.** If the bug is a read that only a detector's word got signed, the other build gets signatures for the reads that the input makes there, as if it had been detected there. The counterparts of the input's revoked reads are left out. If one of those cannot be found, no read is signed, since any could be it.

**Test.** [`moved_read_on_one_build.py`](../../testing/known-bugs/cases/upgrades/moved_read_on_one_build.py).
