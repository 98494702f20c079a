# A reported read was spent on another build

Ids: core-401. Fixed.

An independent test of the protocol's fixes found it. It came with the fix of [record-132](report-outlives-its-build.md), and was never released.

**How it showed.** Two builds were enrolled, and the newer had an over-read in another function and a larger object. A detector of the older reported it to an agent that had just restarted, and had loaded only the newer. That build got a signature, and the one under attack got none.

**Cause.** `prepare`, in `crates/daemon/agent/src/servers/reports.rs`, took a build that was not loaded for one that was retired, and let a renamed read stand for the reported one. Unlike a write, such a read is [not followed to other builds](moved-read-on-one-build.md). By reading, a host that had yet to catch up with the server's build did the same.

**Fix.** A renamed read stands in only if the host has caught up, and has loaded every enrolled build. Until then the report is tried again, as it was before.

**Test.** The case `upgrades/reported_read_precedes_its_build.py`.
