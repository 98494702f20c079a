# A kept over-read gets a harmless read signed, once its own build is retired

Ids: core-141. Open.

An independent test of the fix of core-130 found it, from a lead in that fix.

**How it shows.** A cut-off host keeps a detected over-read. The service is upgraded to a build that lacks the bug, but reads one byte past every argument, and the old build is retired. When the host returns, the fixed build's servers stop ordinary requests.

**Cause.** With no first build to compare with, `detect_afresh`, in `crates/daemon/agent/src/shared/builds.rs`, takes every faulting read if the detection `has_reads`. That is the guess which [core-130](harmless-read-of-another-build.md) removed from `compare_builds`.

**Test.** The expected failure `upgrades/harmless_read_after_a_retirement.py`.
