# From detection to certificate on crowded cores

The threads that a detection wakes now sleep at its priority, a repeated attack is replayed once a second, and a small harness keeps running for five minutes after a replay.
In a flood of bugs, witnesses and submitters lose their priority.

## The problem

`thirty-bugs` at 2,000 hosts on 32 idle cores had [a worst last host of 2.7 to 5.5 s](bounded-work.md). We sampled the whole machine with `perf`, at 621219d5 with 500 hosts on eight cores, from the fleet's start.
The lab sends as many probes there as to 2,000 hosts, and the committee is as large, so those weigh four times as much.

| | CPU, s |
|---|---|
| Sandboxes | 99 |
| ... of which exit, the program itself, page faults, `mmap` and `mprotect`, and `clone` | 20, 20, 17, 13 and 12 |
| Ordinary hosts' engines | 74 |
| Members' engines, and their workers | 59 and 8 |
| The threads that supervise checks and detections, and save tables | 34 |
| APIs, and ordinary hosts' workers | 15 and 13 |
| The lab | 12 |
| The kernel's own threads, and making namespaces | 7 and 4 |

Samples of the threads' states found about 180 waiting for a core, and about one waiting for the disk. **We had expected a queue for a lock in the kernel, and there was none.**
A detection passed through the API's thread, a worker, three processes and the engine. Each of them waited behind every host that was relaying.

## What each change gained

These times are for one process on one core, in ms. The inputs of `jsonstore` have 16 to 62 KB. In a crowd a fork costs about twice as much.

| | `fresh` | `jsonstore` | The change |
|---|---|---|---|
| A start | 3.6 | 2.8 | A harness of up to 8 MB stops after 300 idle seconds, and not 10. It keeps about 0.7 MB of its own, and three process ids |
| A check of an attack with no signature | 0.8 | 3.4 | The same bytes, under the same names and in the same second, are not replayed again |
| An arming and five checks | 10.4, and now 3.9 to 5.3 | 35, and now 23 | A reusable fork comes 16 requests after an arming, and not four. It costs 6 to 12 ms, and the next signature ends it |

**The lab's probes repeat the same bytes every 20 ms, which is the best case for the second row.** An attack that varies gains nothing from it.

These runs have 2,000 hosts on 32 cores. Times are the median and the worst outbreak, in ms. The two rows ran in turn. Both also started every small harness on every host in advance, which we later gave up.

| | Confirmed | Last host | Time stolen by the hypervisor, s |
|---|---|---|---|
| The three changes, and a detector's replay at a witness's priority | 5,071/31,425, 378/5,230, 370/1,462 | 16,052/47,304, 636/7,744, 660/1,713 | 474, 64, 10 |
| ... and that priority is nine times a relay's, not three, and idle workers last 2 s, not 150 ms | 269/655, 262/694, 311/764 | 453/897, 460/1,082, 559/1,181 | 1, 6, 5 |

The stolen time spoils that comparison, but for the last pair. It also shows that a machine which loses a third of its time still falls far behind.

A detector still took up to 309 ms to reach its engine, because a thread can raise its priority only once it runs. So the API's thread and idle workers now sleep at that priority, and a detection raises the engine before it wakes it.
With 500 hosts on eight shared cores and a third of the bugs, the two slowest outbreaks then took 77 and 38 ms for that step, against 902 and 1,284. That is one run of each.

## The result

ae649f4c starts sandboxes only on demand. It misses the aim of 900 ms in each of three runs, with 2,000 hosts on 32 idle cores. The slowest outbreaks are still in the burst with three storms of 50 KB.

| Confirmed | Last host | Breaches of `deadline`, and of `log_deadline` | Agents' CPU, s |
|---|---|---|---|
| 289/905, 325/1,203, 286/717 | 495/1,758, 642/1,821, 459/1,364 | 0 and 3, 3 and 12, 0 and 1 | 277, 301, 279 |

That is about 600 ms worse than with every harness running. Those runs were on another machine and an older commit, so the price of starting on demand is only an estimate.

## A flood of bugs

`testing/bench/load/goodput.py` ran 200 hosts on four shared cores. They confirm 14 bugs a second when 15 are offered. Each figure is one run.

| Offered 150 a second | Confirmed each second, from 3 to 9 s | All logged after, s |
|---|---|---|
| Witnesses always have their priority | 10, and 1 when offered 200 | 31, and 58 |
| ... and a member that is behind first replays what most others have sealed (not kept) | 2, 4 | 52, 35 |
| A witness has priority for two replays a second, and a submitter only while none of its bugs is overdue (chosen) | 8 | 58 |

We had guessed that members replay different bugs, and so make no voucher. But 21 members had replayed 10 to 17 bugs in each second. Their engines were behind, since witnesses made three times as many candidates as those could confirm.
With the last row, witnesses keep to the members' pace, and vouchers come at 9 to 15 a second from the third second on. **Certificates and blocks still lag behind those**, and the aim of 90% of the peak is missed. These runs are too few to show a gain in confirmations.

## Not done

| Option | Why not |
|---|---|
| Start every small harness on every host | A host must pay no memory for a service that it neither runs nor replays |
| A cheaper start | It has no large part: 0.6 ms of filters, 0.7 of page faults, 0.6 in the loader and the program, and 0.2 for the keeper's fork |
| Fewer page tables in a fork | A snapshot has 27. Copying and clearing them is a quarter of a sandbox's time, and we estimate that a third of that could go |
| An aggregator replays only at a second offer | It would save 5 of a lone bug's 54 replays, but the aggregator would then say `Adopted` for junk that it has not tried |
