# A member's queues are bounded in time

A member that has not emptied a socket for a second drops from it whatever the kernel received over 250 ms ago. Its senders repeat what still matters. A member that catches up within the second drops nothing, and neither does an ordinary host.

## The problem

[A stall outlasted the overload that caused it](../bugs/starved-members.md). Each socket holds megabytes, and a member read every superseded heartbeat, ballot and claim before any new one. The aim was that recovery from 30 s of overload be no slower than from 5 s.

## In virtual time

`admission/recovery.rs` in the host's tests has 240 hosts and a new bug every 2 s. Each cell is the seconds to confirm the backlog after an overload of 5, 30 and 60 s, in one run. A column gives the messages that a member reads each second, in the overload and after it.

| Dropped after a second behind | 100, then 1,000 | 100, then 500 | 200, then 1,000 | 20, then 1,000 |
|---|---|---|---|---|
| Nothing | 2.8, 12.1 | 9.3, 43.8 | 1.8, 7.3 | 3.2, 15.6 |
| Older than 1 s | 1.5, 2.3, 1.8 | 2.8, 4.3, 4.4 | 0.7, 1.1, 1.2 | 3.4, 2.9, 4.5 |
| Older than 500 ms | 1.3, 1.3, 1.8 | 3.2, 3.4, 6.4 | 0.7, 1.1, 1.0 | 3.5, 2.0, 5.1 |
| **Older than 250 ms** | 1.2, 1.2, 1.2 | 4.7, 4.0, 3.1 | 1.7, 1.1, 1.0 | 3.8, 2.6, 5.0 |
| Older than 100 ms | 2.3, 2.5, 1.2 | 4.7, 4.2, 2.6 | 1.7, 1.0, 0.8 | 3.8, 2.4, 4.7 |

Any limit ends the growth. The differences between the limits are mostly noise.

## On real processes

64 hosts of a debug build ran on a busy machine, with all 31 members on one core. Sixteen members were stopped for 300 ms at a time, and let run for 2 ms. Each cell is the seconds from the end of that until the backlog and a new bug were confirmed, in two runs.

| | After 5 s, with 3 bugs | After 30 s, with 3 bugs | After 30 s, with 15 bugs |
|---|---|---|---|
| Nothing is dropped | 1.3, 1.1 | 2.4, 2.4 | 4.2, 4.5 |
| **The design** | 1.7, 1.1 | 1.3, 1.3 | 4.0, 4.1 |

So the overload's length no longer matters, but its backlog of bugs does, and we saw no clear gain there. The run of 480 hosts on four cores, in which the stall was first seen, was not repeated.

## What failed

A review proposed counting the age of the (f+1)-th oldest queue as lag, so that members would repeat less. In an earlier model that changed no recovery by more than 0.1 s. The turns were so long that the lag was probably at its limit already.

Dropping after a turn's reads, and not before them, gave 2.5 and 3.9 s in the first column, with a limit of 1 s.

The review's two other causes are that a late pulse ends the submitters' pauses, and that admission opens in a stall. Each remedy was built behind a switch, and run in the same model. A cell has the seconds of recovery after 5 s and after 30 s of overload, each the median of three workloads. The last column has another workload: four hosts each detect 2.5 new bugs a second, and it times a fresh bug after the overload, as the worse of two runs.

| | 100, then 1,000 | 100, then 500 | 200, then 1,000 | 20, then 1,000 | Many bugs: 100, then 1,000 |
|---|---|---|---|---|---|
| **As it is** | 1.2, 1.2 | 4.7, 4.0 | 1.0, 1.1 | 4.0, 2.5 | 1.7, 3.5 |
| A pulse ends a pause once, until progress or a gap twice as long | 1.2, 1.2 | 4.7, 4.0 | 1.0, 2.1 | 4.0, 2.5 | 1.7, 3.5 |
| A pulse never ends a pause | 1.2, 1.1 | 4.7, 3.8 | 1.0, 0.9 | 3.8, 2.2 | 2.2, 3.4 |
| A host limits its overdue submissions in a stall too | 1.2, 1.2 | 4.7, 4.0 | 1.0, 1.1 | 4.0, 2.5 | 1.7, 3.3 |
| A starved member answers `Busy` for whatever it has not staged | 3.6, 4.3 | 6.6, 8.5 | 2.8, 3.1 | 4.3, 5.4 | 4.4, 5.2 |
| ... unless f+1 hosts have claimed it | 1.3, 1.5 | 3.4, 4.3 | 0.7, 1.4 | 4.0, 2.2 | 4.4, 5.2 |

None was kept. Even with no pause ever ended, the claims fell by at most 16%, and recovery hardly changed, so late pulses are not the cause. Refusals made it worse: the first kind nearly doubled the claims, probably because each refused submitter tries again at the next progress. The second kind cut the claims for many bugs to a third, but turned away three detections in four, and recovered more slowly.

With many bugs, the longer overload leaves six times the backlog, and recovery takes twice as long. None of the older mechanisms against overload was removed.
