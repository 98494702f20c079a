# A viewer's refused `host leave` stops the host from keeping detections

Ids: core-140. Fixed.

An independent test of the fix of K24 found it.

**How it shows.** `cordon host leave` is given with a viewer's key, and is refused. The named host is then cut off, and answers a detection with `busy` in place of `kept`. A notice counts for a minute, or twice the viewer's own `command_lifetime`, up to an hour. A viewer's key should change nothing.

**Cause.** The host obeys [`Leaving`](kept-by-a-host-that-leaves.md) from any id for which `as_operator` holds, in `crates/protocol/host/src/host/inputs.rs`, and that includes viewers. The command sends it before it looks for a signing key.

**Fix.** A host obeys the notice only from an operator who can seal commands.

**Test.** The case `detections/notice_from_a_viewer.py`.
