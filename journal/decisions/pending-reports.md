# Does the backlog slow confirmation?

We changed nothing in the protocol after a benchmark suggested that a backlog of junk reports slows confirmation.
Separate measurements showed that up to 200,000 pending reports do not move the median time to confirm.
What does slow it is a flood of new junk, which uses up the test machines' cores and network.

**The problem.** At 40,000 hosts, `bad-leaders` confirmed in 132 ms at the median with 100,000 reports pending, and in 95 with none.
No vote carries anything that grows with the backlog, and a member's queue is bounded, so there should be no difference.

**The first guess** was that members share cores with the liars. So we moved the 31 members to 20 cores of their own, and left the other
1,969 hosts on 12 (the commit "Bench: what a backlog adds..."). Median ms to confirm, in three runs of eight outbreaks:

| `bad-leaders`, 2,000 hosts, 32 quiet cores | Nothing pending | 100,000 |
|---|---|---|
| Sharing cores | 94, 93, 93 | 104, 107, 130 |
| Members apart | 93, 92, 93 | 138, 144, 165 |

That was worse, and proved nothing: the witnesses now shared 12 cores with the liars, and took 23 to 49 ms in place of 5.
But it showed what a flood costs the rig: 14 cores, half of them the members', at 70 µs for each candidate received and refused.

**The scenario mixes two things.** It makes a *new* backlog one second before each outbreak: 282,000 packets at once. Each candidate is sent again
a second later, so the first wave of retries arrives together with the detection. `standing-backlog` lets one backlog stand, and
`testing/bench/backlog/measure.py` varies its size and the rate of new junk. Three runs of 20 outbreaks each, in turn:

| Pending | New reports a second | Median ms to confirm | Worst | Cores busy |
|---|---|---|---|---|
| 0 | 0 | 93, 92, 92 | 122, 254, 208 | 3.6 |
| 10,000 | 0 | 92, 93, 93 | 186, 150, 149 | 7 |
| 100,000 | 0 | 92, 92, 91 | 156, 321, 142 | 12 |
| 200,000 | 0 | 93, 92, 92 | 342, 187, 216 | 17 |
| 0 | 35,500 | 100, 98, 105 | 202, 362, 277 | 19 |
| 0 | 71,000 | 105, 108, 105 | 329, 430, 390 | 24 |

So the size of the backlog does not move the median, retries included, and the worst times are too scattered to show a trend. What matters is whether the machine is nearly full,
and new junk fills it even with nothing pending at all.

**At 40,000 hosts**, `backlog-in-three-parts` runs all three conditions of the next table in one fleet. We ran it once, and meanwhile timed bare UDP round trips between the machines, outside Cordon. In ms:

| Backlog | Outbreaks | To confirm: median, worst | A bare round trip: mean, 90th and 99th percentile |
|---|---|---|---|
| None | 8 | 107, 143 | 3.1, 6, 17 |
| Standing | 8 | 120, 350 | 4.3, 9, 19 |
| A second old | 4 | 144, 189 | 7.8, 18, 59 |

A new backlog slows the rig's network for any packet, and with f traitors each step waits for the slowest correct member. Under the standing backlog, six outbreaks took 101 to 142,
as without it. The other two lost 159 and 186 ms before the detector had finished its own replay, so not at the committee; we do not know whether the flood caused that.

**What we did not do.** Half of the flood's packets are busy replies, and a member could leave proven liars unanswered. But a host that has been cleaned is
still distrusted for ten minutes, and it is owed an explicit refusal.
