# An outbreak is late just after the whole committee has lost its disks

Ids: outside-28. Partly fixed.

**Since [the pulse](../decisions/pulse.md),** hosts send no probes. These runs of the scenario had 400 hosts on four cores of a busy machine, and took turns. Times are the worst of each run, in ms.

| Code | To confirm | To the log | To catch up | Runs that broke a deadline |
|---|---|---|---|---|
| 388460d0 | 1,147; 4,934 | 1,420; 6,994 | 3,231; 8,499 | 2 of 2 |
| With [one fetcher](../decisions/one-fetcher.md) | 542; 218; 1,654 | 1,105; 578; 2,062 | 2,014; 1,337; 3,340 | 2 of 3 |

The last run was profiled. The cores were nearly full for 2 s, and the profile was flat: curve arithmetic came first, and `Answers::count_simultaneous` took about 4% of the members' time.
A member still asks each silent host again every 230 ms, so slow answers still draw more questions.

**No design has a deadline here.** This is beyond f faults. Any one host may have the only copy of the last block, and a slow host looks like a dead one. So the members must hear from every host, or give up on some and risk a second history.
They give up after 3 s, once two thirds have answered. `power_cuts.rs` in the host's tests holds both bounds, among 2,000 hosts in virtual time. A bug that is detected a second after the restart is confirmed within 1 s if every host answers (65 ms),
and within 3 s if a hundred are dead (2.7 s). That argument does not excuse the runs above, in which every host was up. The rest of this entry describes the earlier design.

**How it shows.** In the lab's `disks/committee-wiped`, with 2,000 hosts on 32 idle cores, a bug was detected about a second after all 31 members had restarted on empty disks.
It was confirmed after 1,222 ms, and ordered after 1,827 ms. A second run also broke a deadline, with 978 ms to confirm. At b254e36 one run held, with 201 ms, so the fixes after the review brought this in. Safety held in every run.

**Cause.** Members answer no probes until their survey of the fleet is over. Meanwhile each host [probes 48 random hosts](cut-off-host-allows.md), and each probe costs both ends a key derivation.
That slows the survey, so that more hosts draw a sample. And each member asks the whole fleet again every 230 ms, while the earlier answers are still on their way.

**Tried, and not kept.** A host first probed only 12 hosts, all of which had to answer, and a member asked the whole fleet only once a second. These runs had 1,100 hosts on 12 cores of their own. The counts are for the 4 s after the restart.

| Code | Worst time to confirm, in ms | Runs that broke a deadline | Keys that ordinary hosts derived | Recovery queries |
|---|---|---|---|---|
| b254e36 | 213 | 0 of 1 | 28,000 | 63,000 |
| c5de2795 | 1,646; 2,414 | 2 of 2 | 100,000 to 102,000 | 95,000 to 99,000 |
| With both changes | 126; 259; 553; 341 | 0 of 4 | 18,000 to 26,000 | 39,000 to 46,000 |

That mended the deadline, but a review found three new bugs in it. Slow answers isolated healthy hosts, a slow committee made hosts draw one sample after another, and a survey could give up on a host that had the only copy of a block.
We mended those, but not all of the first: when 3% of the fleet went down just as round trips rose to 1.4 s, 56 of 195 healthy hosts called themselves isolated, in virtual time. With `--fail closed` they would refuse their traffic.
That is no better than a confirmation that is late by a second, and the mended code was never run on a real fleet, so we left both changes out.

**Test.** [`late_after_committee_is_wiped.py`](../../testing/known-bugs/cases/deadlines/late_after_committee_is_wiped.py) is expected to fail. It judges real time, so it does not gate CI. Run `testing/known-bugs/run outside-28`.
