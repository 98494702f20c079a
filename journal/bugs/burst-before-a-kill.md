# A killed agent lost a burst of over 256 records of attacks

Ids: tools-301. Fixed.

**Found by** an independent test of the operator's tools, from the code.

**How it showed.** Eight servers of four services stopped 320 clients. Their agent was killed a second after it had heard of them, and kept none of those records.

**Cause.** `stops.latest` held the newest 256 records. A start takes that file for the newer only if it has the last record of `stops`, which is saved 2 s later.

**Fix.** `stops.latest` now reaches back to that record. Its layout is the same, and it can grow to the size of `stops`.

**Test.** [`burst_before_a_kill.py`](../../testing/known-bugs/cases/arming/burst_before_a_kill.py), and `a_killed_agent_keeps_a_burst_that_came_after_its_last_save` in `cordon-agent`.
