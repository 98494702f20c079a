# A signalfd gives a child's real id

Ids: verdict-69. Fixed.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** A server that opened its signalfd after a fork did not know the child that it named, and crashed. That harmless request was signed. Release 0.2.0 did not sign it.

**Cause.** Only children that were forked after the signalfd was opened had [real ids](inconsistent-process-ids.md).

**Fix.** `read` translates what comes from a signalfd.

**Test.** `each_imitated_call_acts_as_it_does_outside_the_sandbox`.
