# An outbreak is late just after the whole committee has lost its disks

Ids: outside-28. Open.

**How it shows.** In the lab's `disks/committee-wiped`, with 2,000 hosts on 32 idle cores, a bug was detected about a second after all 31 members had restarted on empty disks.
It was confirmed after 1,222 ms, and ordered after 1,827 ms. A second run also broke a deadline, with 978 ms to confirm. At b254e36 one run held, with 201 ms, so the fixes after the review brought this in. Safety held in every run.

**Cause.** Members answer no probes until their survey of the fleet is over. Meanwhile each host [probes 48 random hosts](bug-cut-off-host-allows.md), and each probe costs both ends a key derivation.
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

**Test.** [`late_after_committee_is_wiped.py`](../testing/known-bugs/cases/late_after_committee_is_wiped.py) is expected to fail. It judges real time, so it does not gate CI. Run `testing/known-bugs/run outside-28`.
