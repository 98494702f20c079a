# Thirty bugs at once overload a crowded fleet, and it does not recover

Ids: outside-23. Partly fixed. [Later changes](../decisions/bounded-work.md) removed most of the work that delay made, and that entry has the runs with native builds. Those recover after each burst, but miss their deadlines. The rest of this entry is from before them.

**How it shows.** `thirty-bugs` at 2,000 hosts on one machine held in nearly every run at b254e36, and now mostly does not. The fixes after the review brought that in.
Each cell has the worst time to confirm, and to immunity, in ms. Safety held in every run that finished. The runs were on two virtual machines of one type, and those on the busier one have a star.

| Commit | 32 cores | 24 cores |
|---|---|---|
| b254e36 | 610, 784; 374, 602; 372, 602; 444, 900\* | 1,284, 1,782; 812, 1,247; 795, 1,072; 810, 1,223\* |
| 8f4cb389, before any fix | 1,150, 1,467; 2,077, 3,109; 701, 1,066 | 11,046, 40,667\* |
| 1c89e5a1 | 1,079, 1,951; 1,402, 1,703; 806, 992 | 1,829, 3,103; 9,470, 17,649; 1,886, 2,559 |
| 97012982 | 1,669, 2,461\*; 945, 1,587\* | |
| 97012982, with up to four cores taken by other work | no end in 110 s\*; 2,391, 3,543\*; 4,554, 5,986\* | 12,324, never\*; 11,387, 39,011\* |

**Cause.** There are two parts, found by counting messages by kind and by profiling.

*The fleet has more to do.* Twice as many datagrams go out, nearly all of them [probes](cut-off-with-members.md) and the members' sweeps. The same replays take about 45% longer. At b254e36 each burst left a tenth of the cores idle,
and now it leaves none. Threads of the usual priority then wait for seconds, and those include the detector's own replay. In most late outbreaks on 32 cores, that replay is most of the delay.

*An overload feeds itself.*

1. A submitter took witnesses that were 45 ms late for silent ones, and asked 544 more hosts in each round trip, at two key derivations each. It ignored answers that took over two round trips, and went on asking.
2. Every submitter, and every host that was starved or had late answers, ran at the members' priority. In an overload that was every host, so the members had 3% of a core each. Their silence brought more offers and probes: 54 million offers in one run.

**Fixed so far.** The search waits for 250 ms, and longer while late reports come in, and it hears slow answers. Only members lower their niceness by 15. Submitters lower it by 10, for their first second, and other hosts by 5.
With 1,000 hosts on 12 cores the fleet then recovered after each burst, in three runs of three with slightly different levels. With starved hosts back at 15, it did not. **The case itself, on 24 cores, still fails.**

**Cost.** A detector whose first witnesses really are silent is confirmed up to 420 ms later. Part of the fix for [outside-13](backlog-isolates-hosts.md) was given up, because no level served both. The first form of the wait caused [network-30](late-reports.md).

**What is left.** These runs, at 1d176edf, gave the fleet first call on its cores, with other work on the rest of the machine. Each cell is one run.

| Cores for 2,000 hosts | b254e36 | 1d176edf |
|---|---|---|
| 24 | | 2,289, 3,320 |
| 18 | 2,012, 3,228 | 3,968, 4,910 |
| 12 | 8,643, 16,770 | It did not recover |

On 32 idle cores, [the last comparison](../runs/cost-of-the-fixes.md) was late in all three runs, by seconds. In four more runs, in turn, 1d176edf gave 2,596, 3,294 and 891, 1,355, and 9fe8e970 gave 3,822, 5,403 and 1,058, 1,311.

A run now takes at least half as much processor time again. When that exceeds the machine, three loops add to it. Hosts whose members are slow probe a sample as well, which took the probes from 9,000 a second to over 60,000.
Submitters with no candidate keep offering, 60,000 times a second. And a starved submitter spends each turn on a wave of its search, and reads too few datagrams to learn that its bug has been confirmed.

**Tried without success.** Each of these was built, and run on 12 cores, alone or with others, in 25 runs. Some ended their own loop. No combination recovered from all five bursts, so none was kept.

| Change | Result |
|---|---|
| Raise the replays of detectors and witnesses, and the aggregators | The members got less time, and the probes multiplied |
| Raise members further, or raise no other host | Fewer probes, and more searches |
| A submitter with no candidate backs off to 6 s, and a probe waits longer while answers are slow | Fewer offers, but as many probes |
| Members that hold the candidate say so to a searcher, which then stops, and a slow host searches more slowly | Far fewer searches, but as many probes |
| A host reads for twice as long as it last spent sending | With the changes above and no raised priorities, searches fell from 4.3 million requests to 0.35 million. The fleet still fell behind |
| No sample, or no sweeps | No gain. Neither could go in any case, since a host that is cut off or surrounded by liars would then allow confirmed attacks |

The best combination brought one burst from 24 s to between 14 and 18 s, where b254e36 took 7.5 s. It needed starved hosts to keep their usual priority, which would undo more of the fix for outside-13.

**Where the added work goes.** Two bursts were profiled at c5de2795, with 750 hosts on 12 cores of their own. They took 26% more processor time than at b254e36. No one item stands out.
Half of the added time is in ordinary hosts' engines, which wake twice as often for sweeps and probes, a quarter in members' engines, and a fifth in the replayed code. A promise rests on each of these, so none was removed.

We also tried going on with a search only while f+1 members say that they lack the candidate. That removed most searches, but offers and probes took their place, so it was not kept.
With 900 hosts on 12 cores, the worst times to confirm were 1,738, 1,882 and 1,517 ms before, and 2,266, 1,261 and 2,628 ms with it and [the changes for outside-28](late-after-committee-is-wiped.md).

One lead is left. On overloaded cores, one run recovered with the priorities of b254e36 and without [the cap on waiting for aggregators](lying-aggregators.md). That was a single run, and it would undo two fixes.

**Two misses from before those fixes.** Both were of crowded fleets whose hypervisor took time from their cores, so they are counted as this bug. Neither cause was established.

- At 105d893, one bug of `thirty-bugs` took [1,315 ms to confirm](../decisions/cumulative-certificates.md). The expected failure below runs that scenario.
- At bb516cc, [10,000 hosts on 32 cores](../runs/benchmarks-before-the-pulse.md#scaling) took 11 s over an outbreak, and broke `explicit_busy`. The record was not kept, and three later runs held.
  So we do not know whether a call went unanswered, as happens in this overload, or whether a host died or a detection was lost. The expected failure accepts only the first of those.

**Tests.** [`thirty_bugs_on_shared_cores.py`](../../testing/known-bugs/cases/deadlines/thirty_bugs_on_shared_cores.py) is the expected failure. Run `testing/known-bugs/run outside-23`.
Three tests in `crates/protocol/host/tests/host/admission/storms.rs` fail without the changes to the search. The order of the priorities has only a unit test, in `crates/daemon/agent/src/engine/priority.rs`.
