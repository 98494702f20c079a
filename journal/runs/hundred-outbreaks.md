# A hundred outbreaks, with everything at once

We ran a hundred outbreaks at 40,000 hosts with every kind of fault at once, and each time that a run missed a deadline we looked for the cause and left the test as it was.
The causes were a log file that the lab's hosts shared, restarts that checked the whole log again, and detectors that took slow peers for dead ones and so asked ever more of them.
With those fixed one run kept every deadline, but the next had four late outbreaks, so the slowest few hosts remained a problem.

**Superseded in part.** The setting `push_time_ms` is gone, and a detector's waits now [follow the time of its own replay](../decisions/confirm-first.md#pacing).

**The problem.** Runs of eight outbreaks at 40,000 hosts had kept every promise, and we expected a hundred to be more of the
same. They were not. We ran the hundred to its end five times, and changed neither the scenario nor the checker. Between runs we also
swapped the machines that had been losing half their time to the hypervisor, so no gain below is a fix's alone.

| Run | Late | Worst to confirm, ms | Worst last host, ms | Cores busy | Cause |
|---|---|---|---|---|---|
| 1 | 51 | 6,030 | 30,584 | 74 | The lab's log, on two slow machines |
| 2 | 8 | 1,358 | 3,416 | 74 | Restarts, and handovers |
| 3 | 6 | 1,036 | 3,600 | 62 | Handovers |
| 4 | 2 | 456 | 3,350 | 54 | One machine that lost half its time |
| 5 | | | | | Ended after 40 outbreaks, when a machine was taken away |
| 6 | 0 | 551 | 1,927 | 57 | |

## 1. A queue for a lock, through the scheduler

On two machines half of the hosts had each block in 250 ms, and a few took half a minute. That is not what too little CPU
looks like. Sampling the blocked threads showed most of them waiting for one file's position: the lab gave all 1,667 hosts the
same standard error. With 300 processes waiting for 8 cores, each handoff of that lock waits for a turn on a core, so the queue
moves at three hosts a second, and a restarted host stood in it to say "started". Others were queued for the files that all hosts
map, behind hosts that were exiting.

Each host now has its own log, and one that is killed gets the priority to leave at once. The lab's own lateness fell from 11 s to 0.7.

## 2. A restart cost more with every block

The stragglers were now hosts that had restarted 3 s before, all in the last three minutes, and some on quick machines. A host checked every
certificate in its own store again when it started: by the end of the run about 80 ms each (reasoned), for 83 hosts a machine every 6 s.
With no check at all, the slowest of 400,000 returns went from 5,301 ms to 2,577. That let an intruder plant a block, so
[a much smaller check](../decisions/restarts.md#the-log-on-its-own-disk) came back later.

## 3. A storm of large inputs during a handover

![The third run: 94 outbreaks in time, and six late](hundred-outbreaks.png)

Convicted traitors are replaced about every 11 s, which takes two blocks. When those came in the half second before a storm of 64 KB
inputs, the storm found every core taken. Aggregators have 40 ms to answer and witnesses about 45, and both took several times that. So detectors
went ahead by themselves, and asked wave after wave of witnesses, which made everyone slower still. All six late outbreaks were of this kind.
`storm-at-handover` shows it on one machine, where 6,000 detections can cause 35,000 replays.

The cure is to tell a slow peer from a dead one. It is unlikely that all five aggregators are dead, or three witnesses in four, so that much silence probably means overload. A detector that gets so few answers therefore waits
one more push time (`push_time_ms`) before it goes on, three times at most. A detector that went ahead still stands down if its aggregators' answer comes late. The wait grows with
the input, up to 16 KB, and is nothing at the default `push_time_ms`. On one machine with 6,000 hosts, seeds 1 to 3, eight outbreaks each:

| | Worst to confirm, ms | Worst last host, ms | Replays by ordinary hosts |
|---|---|---|---|
| Before | 1,431 / 1,563 / 1,679 | 1,846 / 1,929 / 2,140 | 25,410 / 23,821 / 26,004 |
| Before, in an earlier round, the machine at first not quiet | 1,730 / 1,134 / 819 | 3,422 / 1,508 / 1,225 | 35,791 / 17,388 / 10,357 |
| Patience for aggregators only, in that round | 6,695 / 566 / 558 | 7,378 / 1,008 / 1,049 | 34,683 / 8,013 / 8,650 |
| ... and for witnesses, and held detectors wait longer too | 521 / 673 / 661 | 890 / 1,070 / 1,037 | 4,304 / 5,546 / 5,389 |
| For aggregators and witnesses, three waits in all | 561 / 693 / 573 | 951 / 1,007 / 892 | 4,287 / 5,787 / 4,828 |
| **... and a hold counts from the detection** | 528 / 570 / 526 | 817 / 921 / 839 | 4,807 / 4,762 / 4,932 |

The first and fourth rows ran in turn, and the last two later. In this table a *hold* is the time for which a detector waits once aggregators have said that its bug is already being submitted.
We first guessed that aggregators were the whole problem; at 40,000 hosts that version confirmed one of five
outbreaks late, and "Take the patience for slow marshals out again..." removed it. The waves of witnesses were the larger part. "Wait for slow marshals and
witnesses..." removes the fourth row's longer hold, which gained nothing and would have let two lying aggregators delay a lone detection past its deadline of one second.

An attacker's review then found that lying aggregators still could, by saying `Held` at the end of the wait, and that a traitor's unasked `Held` counted as an aggregator's.
The last row fixes both.

**The price.** A lone large detection whose aggregators and witnesses really are silent loses up to 610 ms, in a fleet that is set as slow as the lab's. One liar who
knows the signature can make aggregators silent, by using up the two offers that each answers in a window. With half
of the hosts dead, 20 such detections took at worst 170 ms against 175 before (the fourth row's code).

At 40,000 hosts the cure held: no confirmation in the fourth or the sixth run took over 551 ms.

## 4. A machine with three cores

In the fourth run one machine had the last host in 80 outbreaks, and both late ones. In the worse, the median machine had finished at 664 ms. We looked
for a lock or a disk, as in the first run, and found only the hypervisor, which by then took 70% of the time that the machine asked for.
[The last few hosts](../decisions/the-last-host.md) has what we tried on it. We swapped it, and that is why the sixth run held.

## 5. The sixth run was lucky

The seventh, on other machines, had four late outbreaks. We had swapped the two machines that lost most time, and all 103 late hosts were on a third, which was not even the worst by that
measure: it lost 26% where another lost 39. In three outbreaks, 99% of its hosts were done by 1.5 s and one or two took up to 2.8, so the tail of [the last few hosts](../decisions/the-last-host.md) is not cured.
We have no trace of those hosts, and cannot say whether they waited for a core or for the block. The fourth showed [a mistake in the spacing](../decisions/spacing.md#a-slow-height-and-then-a-gap).
