# A handover waits while over f nominees are down

Ids: K29. Open.

**Found by** [an independent check of the promises](../runs/promise-history.md), in `at-handover` with seed 1.

**How it shows.** Three of seven nominees were killed just after they had accepted their seats. Confirmation took up to 1.9 s, since the fleet waited until they were back.

**Cause.** The old committee hands over on the nominees' acceptances, and cannot take its seats back.

By reasoning, a later check only moves the gap: nominees can die just after their last message, and over f of the sitting committee are then down. Taking the seats back could fork the log, since they may only be cut off. No fix was tried, and it has no test.
