# Hosts that share a core take far more than 5 s to catch up on 10,000 signatures

Ids: outside-9. Fixed. Ids: crowded-1. Open.

**How it shows.** 83 hosts on one core missed 10,000 signatures and a handover. The slowest took 25.4 and 22.6 s in two runs. With 1,992 hosts on 24 idle cores,
the lab's `datacenter-10000-behind` took 13.6 s, and an outbreak in `power-cut-full-log` took 2.5 s.

**Cause.** The hosts are short of CPU: each has 60 ms of it in 5 s. In a profile of the first 6 s, checking pages took only 17% of the core. Much of the rest went on copying evidence,
which began 0.3 s after the first page: in a fleet of 131, each host is a replica for about 460 of the signatures. The copying then kept the core full for over a minute, in which each host received 10 MB.

**What is fixed.** A host with no seat that lacks much evidence now leaves it until 5 s after the first page. That delays those copies by as much.
`copying_much_evidence_waits_until_a_catch_up_has_had_its_five_seconds`, among the host's tests, shows it.
The slowest host then took 7.2 s, in one run. Two runs before it, on the same busy machine, had taken 38.4 and 14.9 s.

That fix did not work across a handover, because each new term set the wait back to 1 s. In a profile of one more run, replays of evidence began about 2.3 s after the network healed, and the median host took 5 s.
A new term now leaves the wait alone, unless it gives the host a seat. `a_new_term_does_not_cut_that_wait_short` shows it. In the only two runs since, the slowest host took 4.0 and 4.7 s, so the margin is thin.

**Cost.** A host with no seat copies a large backlog of evidence up to 5 s later.

**Since [one fetcher](../decisions/one-fetcher.md),** the copying slows down when answers or replays are late. Both scenarios were run with 498 hosts on six cores of a busy machine, which is 83 to a core.

| Scenario | To catch up | To confirm | Deadlines |
|---|---|---|---|
| `datacenter-10000-behind` | 0.7 s | 0.1 s | Kept. The 42 hosts that were behind could use all six cores, where the case pins them |
| `power-cut-full-log` | 8.7 and 8.1 s | 5.0 and 6.5 s | Broken in both runs |

**What is open.** After the power cut, the last agent was up after 3 s, and nearly all became ready together 4 s later.
In a profile of the second run, about thirty processes, which we take to be the members, used 0.35 s of a core each, where other hosts used under 0.1 s. They were still reading, hashing and decoding stored candidates 4 to 6 s after the start.
The cores were then only about 60% busy, so they may also have waited for the shared disk. Nothing shows that this must be so. The case, with 1,992 hosts, has not been run again.

**A start now reads the evidence once.** Each member's store had 55 MB, because it saves a candidate about three times: when it stages it, and with its voucher for each height that it waits.
A start read, hashed and decoded all that to find the records, and then again to recover them. It now reads the blocks first, and does not read a proof again if they have ordered its signature. The first reading still finds any damage before the member votes.
In one run each, the 31 busiest processes used 15.0 s of CPU to catch up, and not 19.2 s, and their hashing halved. The other hosts used over 30 s in both. So the 40 s that eight cores give in 5 s are still too few.
The run before the change took 7.2 s. In the one after it other work took half of the cores, and it took 13.6 s.

**New hosts have been late too.** Before the review, 500 of them [started at once](../decisions/joining.md) on twelve overloaded cores, and the slowest was ready after 6 to 8 s in each of three runs. Two later runs were in time.
That is counted as this bug, because those hosts were short of CPU in the same way, but the cause was not proved. `cordon lab turnover` repeats the run. The test below restarts hosts, and adds none.

**With native services, most of an ordinary host's start went on the arming table.** It was made five times, each time with three searches and two hashes for every signature.
The guard now keeps the log's part of it until the log, the lifts or the overrides change. We restarted one host of twelve six times, with 10,000 signatures, and read its threads' processor time half a second after it had caught up.

| Build, on a busy machine | Before | After |
|---|---|---|
| Debug | 42 to 51 ms | 25 to 33 ms |
| Release | Not measured | 25 to 28 ms, or 41 to 48 ms from an empty disk |

So 83 such hosts need about 2.2 s of their core, by calculation. The rest is flat: the table takes 4.6 ms, and locking the program 1.5 ms.
A trial start of each server's sandbox took about 5 ms more for a toy, and can take 200 ms. It now waits until the host has caught up, which we have not timed.
A member of four took 118 to 153 ms, of which 48 ms went on checking its 23 MB of records.

**The fix to try.** Save each candidate once. A cumulative seal need only vouch for its own term, so that a new committee could give it at once. Fewer hosts to a
core is not a fix.

**Test.** [`crowded_core_catches_up_slowly.py`](../../testing/known-bugs/cases/deadlines/crowded_core_catches_up_slowly.py) and
[`crowded_scenarios.py`](../../testing/known-bugs/cases/deadlines/crowded_scenarios.py), which needs 24 idle cores. Run `testing/known-bugs/run outside-9 crowded-1`.

## At 40,000 hosts

A host has 60 ms of its core in 5 s. A member must serve at least 2,600 callers, at about 0.15 ms each. [The runs](../runs/forty-thousand-native.md#where-the-power-cuts-tail-comes-from) show what took the rest.
They measured these changes in two groups, so each gain below is calculated.

| Change | What it saves |
|---|---|
| The note that offers a copy of the roster or a build identifies the files that were checked | A start hashes 5 MB and not 28, if another host of its machine is up |
| Requests for freshness slow down with the fleet's size | A member gets up to 4,900 a second, and not 8,500 |
| A check uses the arming table's names | 10,000 searches and hashes for each attack |
| No arming table is made, and no build is loaded again, before a host is ready | A thread, and about 6 ms of which some is only put off |
| A host that is catching up waits and works at -15 | It waited at -5, behind every detector, and worked at a member's -20 |
| A sandbox sizes its table of names once, and fills a large one to a half | 7 MB of fresh memory |
| From 8,000 hosts, a member's engine is in the real-time class | It no longer shares its core |

Niceness could not do the last, since the whole range is in use and [lighter turns](../decisions/full-cores.md) were slower. The class [did not help ordinary hosts](../decisions/the-last-host.md), because all had it.
The package's unit forbids it, and an agent that is alone on its machine has no need of it. Small fleets go without, since their members may outnumber the cores.
