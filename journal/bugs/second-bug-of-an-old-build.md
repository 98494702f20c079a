# A detection's second bug is not signed if only an older build has it

Ids: record-131. Fixed.

An independent test of the core found it.

**How it shows.** During a roll-out, an input makes an over-read that both builds have, and then an overrun that the new build has fixed. It gets 202, and only the read is signed. The old build's servers pass a request that makes the overrun alone. A second detection of the same input gets it signed.

**Cause.** `Agent::replay` stops at the newest build on which the input trips a new bug. For the other builds, `compare_builds`, in `crates/daemon/agent/src/shared/builds.rs`, looks only for the counterparts of those bugs, and ignores whatever else the replay there trips.

**Fix.** Each other build also gets signatures for whatever a guard would report of the input there, less the counterparts of its revoked bugs. It costs one more replay for each input and build.

**Test.** [`second_bug_of_an_old_build.py`](../../testing/known-bugs/cases/upgrades/second_bug_of_an_old_build.py).
