# Liars with thousands of real bugs can pause confirmation

Ids: K27. Open.

**Found by** a review of the journal, where it stood as [a limit](../decisions/lesser-attacks.md#limits).

**Cause.** Members answer `Busy` once about 4,096 signatures or 48 MiB of inputs wait for the log. Many liars can fill the reserve too.

**How it shows.** In the simulator, with a pool of 8 and a reserve of 4, liars sent 2,000 real bugs a second. These are the times to confirm a correct host's bug, with six seeds each.

| Liars | Seconds |
|---|---|
| 2 | 0.15 to 0.17 |
| 30 | 0.15 to 0.9, and once 13.6 |
| 58 | 1.3 to 9.4 |

Each place that the log frees goes to the first newcomer that asks, and a correct host asks less often than a liar. It was confirmed in every run. An agent's reserve takes over 2,000 liars to fill with short inputs, 384 with inputs of 64 KB, and six with 4 MiB. Those last keep out only inputs of over 64 KB.

**Why the deadline cannot be kept.** A liar's first real bug is just like a correct detector's. If more hosts each send one than the members can replay in a second, one of them is late, and it may be the correct one. A fairer queue could shorten the longest waits, and was not tried.

**Test.** The simulator's expected failure `a_bug_is_confirmed_in_time_while_many_liars_fill_the_reserve_too`.
