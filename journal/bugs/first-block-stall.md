# The stall of round 0 could come at a fleet's first block

Ids: committee-12. Fixed.

**How it showed.** In the simulator one member's keys and data went back to what they were at set-up, beside one traitor. Two correct members locked on different batches in round 0, and there was no block in ten minutes.

**Cause.** At the first height only the file `keys/started` told a member that it might have prevoted before.

**Fix.** Every member prevotes nil in round 0 after any start, even the first, and the file is gone.

**Test.** `a_forgotten_prevote_of_round_0_does_not_stop_the_log`, in `testing/sim/src/adversary/two_polkas.rs`.

**Cost.** A fleet's first block takes one more round, and its first signature may get one more certificate of confirmation.
