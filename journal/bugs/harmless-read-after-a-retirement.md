# A kept over-read gets a harmless read signed, once its own build is retired

Ids: core-141. Fixed.

An independent test of the fix of core-130 found it, from a lead in that fix.

**How it shows.** A cut-off host keeps a detected over-read. The service is upgraded to a build that lacks the bug, but reads one byte past every argument, and the old build is retired. When the host returns, the fixed build's servers stop ordinary requests.

**Cause.** With no first build to compare with, `detect_afresh`, in `crates/daemon/agent/src/shared/builds.rs`, took every faulting read if the detection `has_reads`. That is the guess which [core-130](harmless-read-of-another-build.md) removed from `compare_builds`.

**Fix.** A read that no guard would report is carried over only if it is the reported bug: its name says so, or the usual comparison does, on the retired module from the host's disk. The same guess was in two more places, which now share that rule: a member's overtaken candidate, and an input that is cut to fit a lower limit.

The fix at first dropped a read that 0.1.0 had saved, since no host can run that module. Two transcripts caught it. The agent now finds such a bug by the old table of sites, with the code that `cordon upgrade` uses.

**Cost.** A read that [moves to another function and an object of another size](moved-read-on-one-build.md) is now missed after a retirement too. So is a renamed read if the host has lost the old module.

**Tests.** The cases `upgrades/harmless_read_after_a_retirement.py` and `detections/cut_signs_a_harmless_read.py`.
