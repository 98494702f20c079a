# `cordon events` omits the blocks and detections just before a clean restart

Ids: tools-138. Open.

**Found by** an independent test of the operator's tools.

**How it showed.** A guard blocked requests and took a detection, and its agent was restarted with SIGTERM before the next poll. Neither was ever printed, and nothing noted an omission. In a rolling upgrade under attack, the lines for blocks added up to 512 of 546. The servers' records of attacks were whole, but a guard has none.

**Cause.** A host's totals are only in memory, and start from zero with each agent.

**Test.** [`events_miss_a_restart.py`](../../testing/known-bugs/cases/operators/events_miss_a_restart.py).
