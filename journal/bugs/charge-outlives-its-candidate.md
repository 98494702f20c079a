# After a one-way cut, members refuse a host's detections for the rest of the term

Ids: stress-1. Fixed.

**Found by** an independent stress test, and predicted by a review of the design.

**How it showed.** f+1 members heard nothing for 25 s, while one host had a 900 KB exploit to submit. After the cut had healed, that exploit and the host's later bugs stayed unconfirmed, and `cordon status` said that the fleet was healthy.

**Cause.** The committee drops a staged candidate after 10 s without a voucher. Intake kept its charge for that candidate until confirmation, and so answered `Busy` to the very claim that would have brought it back.

**Fix.** A charge ends with its candidate. A signature that was admitted once in this term is never held back again: members do not fetch such a candidate from each other, so each might otherwise take back a different part of a backlog.

**Cost.** While members see a quorum and still make no voucher, each may admit another 400 ms of work every 10 s.

**Test.** `admission/one_way_cuts.rs` in the host's tests.
