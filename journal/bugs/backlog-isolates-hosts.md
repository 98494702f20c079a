# On saturated cores, a backlog of true bugs makes connected hosts call themselves isolated

Ids: outside-13. Partly fixed.

**Since [the pulse](../decisions/pulse.md).** No lease depends on probes, and a starved engine no longer raises its priority. In one run of the case, no host was isolated on four cores, and one was on one core.
A second run on one core watched every host for 30 s. No member was isolated. Two of the four detectors were, on and off, for the first 7 s. Beside 31 busy members, such a host has 0.3% of the core, by calculation.

**No design avoids that for every share of a core.** A host that is cut off must stop giving a plain `allow` within 5 s. One that has not run for long enough to check a pulse knows no more than one that was cut off, so it must stop too.
A design can only lower the share that it needs, and we have not shown that ours is the least. `hosts_that_hear_the_committee_late_are_isolated_only_while_that_outlasts_the_lease` holds the bound:
a host stays ready while all that it hears is 2.5 s late, and is ready within a second of the end of a longer delay. The audit's flood of 1,100 exploits has not been run again. The rest of this entry describes the earlier design.

**How it shows.** 48 hosts with 31 seats shared four cores, and 400 bugs were detected during a cut of the committee. Over 5 s after the cut had ended, 13 hosts marked
a legitimate request as unchecked, with the reason `isolated`. A proxy with `--fail closed` refuses such a request. In the audit's `31-seats`, on eight cores that it shared
with two other fleets, up to all 72 hosts were not ready, on and off for 140 s after a flood of 1,100 bugs. Before large inputs were trimmed, the promise check's `padded`
also held the log up for 150 s, and small checks took up to 20 s. Nothing was lost in any of these runs.

**Cause.** [A host's lease](cut-off-host-allows.md) lasts only while its probes are answered in time. The sockets' queues, the scheduler's counts and a profile showed three reasons why they were not.

1. Members flooded each other with copies. A member asks up to eight others for a proof that is late, and each answers every request. One member received 170 MB for 12 MB of inputs.
   Its queue of long messages was full, and it computed parity for 481,000 frames that it then dropped. The log stood at entry 3 for over 30 s.
2. In each turn a member read up to 480 datagrams from the other members, and only 16 from the socket that brings all other hosts' probes. That socket overflowed.
3. The members had raised their priority, so an ordinary host on the same cores got 0.4% of one, and waited seconds for it.

**Fixed so far.**

1. The queue holds no message twice, drops a small proof that has waited 100 ms if its recipient has asked again since, and computes parity only for what it sends. The log then gained 150 to 210 entries in 30 s.
2. The main socket may take as long in a turn as the members' sockets did.
3. An engine that is a second late, or whose lease has under 2 s left, raises its priority for 30 s.

With four cores to itself, the case then showed no isolated host. On four cores that other work was also using, it still showed 1 to 11. In the two runs that named them, those were members.

**A bug in the first fix.** If other traffic kept the queue over 100 ms long, a member that kept asking for two proofs got neither, since each was dropped in favour of the other.
Now a proof is dropped only in favour of one that is then sure to be sent. A unit test shows this. The case on 48 hosts was not run again after that change.

**What is left.** A member still asks for proofs faster than it can read them, and holds 15 MB or more in its sockets. The answers to its own probes wait behind those. Since the work on
[outside-7](outbreak-behind-backlog.md) it asks less often while answers are late, but this case was not run again for that change.

**It still shows with short inputs, and on ordinary hosts.** At 8f4cb389 the audit's `31-seats` had 22 cores to itself (`testing/audit/run fleet --hosts=72 --committee=31 --seed=700 --seconds=240 --deadlines`).
A flood of 1,100 short exploits was followed by two rotations and a 2 s cut of the committee. The first host said `isolated` before that cut. From 6 to 12 s after it none of the 72 hosts was ready, though their logs kept pace,
and the last was ready after 19 s. In 12 s, 666 checks were marked unchecked. The cause of this run is not proved, because the audit's relay drops what it cannot forward in time, and does not count it.
One run with the same flood and cuts, but with no relay, rotation, liars or other load, showed no isolated host. So that command is the only known way to see it.

**Part of the third fix was given up.** For [outside-23](overload-does-not-end.md), a starved host now lowers its niceness by 5, and no longer by 15 as members do. The case on four cores then failed one run of two, with five isolated hosts.
With 15 it passed three of three. A shorter form of the case, which checks every host for 20 s, was run with each setting. The isolated hosts were never members, and no run had them in more than three rounds of checks.

| A starved host's niceness is lowered by | Runs with an isolated host |
|---|---|
| 15 | 0 of 5 |
| 10 | 2 of 4 |
| 5 | 2 of 4 |

**Cost.** During a flood on the main socket, a member's turn can take twice as long. A starved or cut-off agent runs ahead of its machine's other work, as do the workers
that its engine starts meanwhile. Silent members can cause that on healthy hosts too, by delaying their leases: with two of seven members stopped, all three ordinary hosts that were allowed to
raised their priority within 8 s, and one still had it raised after 40 s. A dropped proof may be one that the member has just asked for again, and it must then ask once more.
Queueing a message scans the queue, which took about 50 µs on average while filling it with 6,900 messages. Dropping 3,450 of those in one turn took 14 ms. Both were measured in a debug build.

**Tests.** `testing/known-bugs/cases/deadlines/backlog_isolates_hosts.py` asserts the first case, which now fails in some runs, and expects it to fail on one core. The queue and the rule for priority have unit tests in
`crates/daemon/agent/src/net/bulk.rs` and `engine/priority.rs`.
