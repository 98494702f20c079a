# The guard can report a fault that only its own guess causes

Ids: agent-16. Open.

**How it showed.** A program read one byte past a block, and divided by it or used it as an index. The native program ran without harm. The sandbox gave the read a zero, and the guard
reported the division or the write that followed. Every host then blocked the request, with no detector and no attacker. This is [agent-9](bug-guard-reports-harmless-read.md) by another route.

**Cause.** The guard withheld the read, but not the faults that came of its manufactured value.

**What is fixed.** If a read that the guard does not report comes first, a later fault is reported only if the request also trips it with 1 and with 0xff. Otherwise the request is unchecked (`faulting_read`).
That costs up to two more short replays of such a request. A real attack that needs a zero there is now unchecked, and not held.

**What is left.** A fault that all three values cause, and the server's own value does not, is still reported. An attempt that does not finish withholds nothing, and a detector can get any such fault confirmed.
Reporting no fault at all after a read would close the guard's part, but would also stop it from holding any copy that overruns both its source and its target. As for
[sandbox-7](bug-exploit-behind-one-value.md), a complete fix must track where each manufactured value flows.

**Test.** `a_fault_that_only_the_manufactured_value_causes_is_not_reported` in `crates/sandbox/tests/reads.rs`. `testing/known-bugs/cases/signature_from_a_guess.py` shows what is left, and is expected to fail.
