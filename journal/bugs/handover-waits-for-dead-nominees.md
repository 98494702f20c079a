# A handover waits while over f nominees are down

Ids: K29. Open.

**Found by** [an independent check of the promises](../runs/promise-history.md), in `at-handover` with seed 1.

**How it shows.** Three of seven nominees were killed just after they had accepted their seats. Confirmation took up to 1.9 s, since the fleet waited until they were back.

**Cause.** The old committee hands over on the nominees' acceptances, and cannot take its seats back.

**Why no fix is possible.** Once the handover is certified, the nominees are the committee, and over f of them are down. Take two runs: in one they are dead, and in the other they are only cut off from the old members, and go on confirming and ordering. The old members see the same in both. If they took their seats back in the first, they would fork the log in the second. A later check of the nominees only moves the moment, since they can die just after their last message.

**Test.** The simulator's expected failure `confirmation_goes_on_if_over_f_nominees_die_after_accepting`.
