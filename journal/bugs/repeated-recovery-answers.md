# A traitor's repeated answers kept a restarted member busy

Ids: committee-24. Fixed.

**How it showed.** In the simulator, a traitor named 15,000 false signatures in its answer to a restarted member's recovery query, and then sent 300 short answers to the same call.
Three seconds of virtual time took 4.9 s of processor time, and 0.04 s if it named one signature. Virtual time does not count that cost, and it has not been tried on real processes.

**Cause.** Every answer, even a repeated one, made a member that was [recalling](forgotten-rival.md) go through the sender's pending list again.

**Fix.** Only a member's first answer to each call counts for the recall (`committee/src/custody/recall.rs`). The same number of short answers, sent 60 ms after the list, now takes 0.09 s.

**Tests.** `repeated_answers_to_one_call_cause_one_fetch`. `testing/sim/src/adversary/false_unordered.rs` shows that f traitors who name new fakes in every answer do not keep the member from sealing, which also held before the fix.

**Cost.** None. The member still keeps one list for each other member, of one message's size at most, and goes through it once for each call.
