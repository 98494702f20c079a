# `cordon events` omits the blocks and detections just before a clean restart

Ids: tools-138. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A guard blocked requests and took a detection, and its agent was restarted with SIGTERM before the next poll. Neither was ever printed, and nothing noted an omission. In a rolling upgrade under attack, the lines for blocks added up to 512 of 546. The servers' records of attacks were whole, but a guard has none.

**Cause.** A host's totals are only in memory, and start from zero with each agent.

**Fix.** An agent that stops leaves its totals in `data/tallies`, with those of up to seven agents before it. A follower that sees a restart reads them by the new message `WantTallies`, and prints what it had not seen. To carry the totals on in `Activity` was rejected, since an older follower would count them twice.

An agent that is killed, or is of 0.2.0, leaves none. That is part of [K25](counts-end-with-their-server.md).

**Test.** [`events_miss_a_restart.py`](../../testing/known-bugs/cases/operators/events_miss_a_restart.py).
