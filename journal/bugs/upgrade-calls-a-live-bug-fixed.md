# An upgrade called a bug fixed that was not

Ids: tools-7, tools-8, tools-11. Fixed.

An independent test of the operator's tools found it. `upgrade` said that the exploit no longer tripped its bug, and the same bytes then overran the new server. The new build had opened another port first, needed a file that was not packed, let the write land in another block, or tolerated it under another function's name.

**Cause.** Any replay with no fault counted as a fix. But a transcript names its listener by position, and an ordinary replay shows neither jumps nor tolerated faults.

**Fix.** The evidence is tried at each listener, for detections during a roll-out too. Only a replay that finished counts. Before a bug is called fixed, its evidence is replayed in a second sandbox that tolerates nothing and notices every jump. A new fault there stops the upgrade until `--lift`, unless the signature still names its site. That costs the operator one more start of each build.

**Test.** The three tests named `a_bug_is_…` in `crates/sandbox/verdicts/tests/servers.rs`.
