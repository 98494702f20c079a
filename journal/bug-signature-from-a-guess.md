# The guard can report a fault that only its own guess causes

Ids: agent-16. Partly fixed.

**How it showed.** A program read one byte past a block, and divided by it or used it as an index. The native program ran without harm. The sandbox gave the read a zero, and the guard
reported the division or the write that followed. Every host then blocked the request, with no detector and no attacker. This is [agent-9](bug-guard-reports-harmless-read.md) by another route.

**Cause.** The guard withheld the read, but not the faults that came of its manufactured value.

**Fix.** If a read that the guard does not report comes first, a later fault is reported only if [it does not depend on that read's value](bug-exploit-behind-one-value.md). Otherwise the request is unchecked (`faulting_read`).
If that read has one unknown byte, all 256 values are tried before a report, even if the trace says that the byte was discarded. No arithmetic escapes that.

**Still open.** With several unknown bytes, or a request that is too costly to replay 256 times, the trace decides, and misses the same arithmetic as for sandbox-7. A detector can also get such a fault confirmed, just as it can the read itself.
With sums of 64 bits in the trace, the test's fault was withheld, but the same fault behind masks and constant shifts was still reported, so we [left them out](bug-exploit-behind-one-value.md).
Reporting no fault at all after a read would close the guard's part, but a tolerated read would then let every new variant of a bug pass as unchecked.

**Test.** `a_fault_that_only_the_manufactured_value_causes_is_not_reported` and `a_fault_that_all_values_but_one_cause_is_not_reported` and `a_fault_that_arithmetic_on_one_guessed_byte_causes_is_not_reported` in `crates/sandbox/tests/reads.rs`, and `testing/known-bugs/cases/signature_from_a_guess.py`. The open part is an expected failure in `reads.rs`.

**Cost.** Such a request takes three more short replays, or 258 if it reads one unknown byte. A real attack that first compares several unknown bytes is unchecked, and not held, unless its bug has a signature.
