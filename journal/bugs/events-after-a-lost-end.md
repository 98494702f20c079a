# `cordon events` prints no confirmations after a lost end of the log

Ids: tools-120. Fixed.

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A follower was left running while the fleet gave up the end of its log. It warned once, and printed no confirmation or command from then on. Deleting the cache, as the warning said, changed nothing.

**Cause.** The follower's copy of the log in memory had the lost entries, so no later block fitted it. The dashboard keeps such a copy too.

**Fix.** While hosts answer but no quorum attests to their log, both also read the log as a new command would. If 2f+1 members attest to one that lacks entries of theirs, they turn to it, and `events` goes on from the last entry that the two share. Each poll takes a second catch-up while there is no quorum.

**Test.** [`events_after_a_lost_end.py`](../../testing/known-bugs/cases/operators/events_after_a_lost_end.py). The dashboard has none.
