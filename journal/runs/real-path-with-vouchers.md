# The real path at 40,000 hosts, with the scout and the voucher

90% of the hosts take 0.4 to 0.6 s in the median outbreak, and the last 0.9 to 1.2 s, against a limit of 0.08. That is little or no better than [the last table](real-path-at-forty-thousand.md), on machines that lost more of their time.
With one seed, variants of one signed bug ended 295 Redis servers.

## The question

How much of the real path do the scout, the voucher and the quiet level remove at full size, and what is the largest part that is left? The cluster, the command, the attacks and the limit are as for the last table.
The program was a3b3cadc. It ran three times, on another set of 144 machines, with no older program beside it. The cluster cost 181 core-hours.

## Where the time went

A cell has the median and the worst outbreak, in ms from the sending of the faulting request. The last three rows have the % of the cores' time in programs, the kernel, network interrupts, the disk, idle and stolen.

| | Seed 1 | Seed 2 | Seed 3 | Limit |
|---|---|---|---|---|
| The detector's server has reported | 1.5, 40 | 2.3, 37 | 3.2, 84 | 0.0 |
| Its agent has the recording | 3.4, 42 | 4.9, 40 | 7.7, 92 | 0.0 |
| Evidence is ready | 218, 1,219 | 330, 680 | 359, 1,369 | 6.6 |
| Witnessed | 250, 1,258 | 354, 700 | 415, 1,411 | 13 |
| Admitted by f+1 members | 279, 1,301 | 387, 729 | 449, 1,443 | 34 |
| The first host enforces | 316, 1,342 | 418, 761 | 496, 1,480 | 60 |
| Half of the hosts | 356, 1,380 | 457, 806 | 530, 1,518 | 69 |
| 90% of the hosts | 401, 1,424 | 497, 852 | 571, 1,555 | 78 |
| 99% of the hosts | 481, 1,588 | 598, 953 | 652, 1,638 | 79 |
| The last host | 875, 2,685 | 1,001, 1,570 | 1,177, 2,203 | 79 |
| Half of the servers are armed | 362, 1,520 | 463, 812 | 534, 1,523 | 69 |
| 90% of the servers | 408, 1,584 | 511, 859 | 576, 1,557 | 78 |
| The last server | 704, 2,009 | 812, 1,174 | 776, 1,765 | 79 |
| Half of the machines have finished | 398, 1,544 | 500, 843 | 566, 1,551 | 69 |
| 90% of the machines | 483, 1,692 | 580, 934 | 662, 1,637 | 78 |
| Every host and server | 875, 2,685 | 1,001, 1,570 | 1,177, 2,203 | 79 |
| All machines, before the first outbreak | 19, 34, 1, 0, 33, 14 | 21, 29, 1, 0, 36, 13 | 21, 29, 1, 0, 35, 14 |  |
| All machines, up to 90% of the hosts | 16, 19, 2, 1, 49, 13 | 15, 15, 2, 1, 54, 13 | 14, 14, 2, 1, 58, 12 |  |
| The last machine, from the first host on | 15, 18, 2, 1, 3, 62 | 14, 12, 1, 1, 3, 68 | 15, 16, 1, 1, 3, 64 |  |

- **The search is still over half of the time to the 90%,** and nearly all machines wait for it. OpenSSL's took 269 to 1,369 ms, Redis's 96 to 807 and nginx's 125 to 822.
- **From admission to the first host now takes 31 to 47 ms,** where it took about 70. Gossip to the 90% takes 75 to 85, where it took 55.
- **The tail is 0.5 to 0.6 s.** In all 51 outbreaks the last machine had lost its time to a hypervisor, about 60% of it.
- **The machines were about half busy before the first outbreak,** where they had been 14% busy. A machine's hosts now take turns to start their sandboxes, so that work probably lasts into the run, and competes with the first searches. We did not profile it. The hypervisors also took 12 to 13% up to the 90%, against 7 to 8.

## The promises

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Confirmed after 1 s, of 17 | 2 | 0 | 2 |
| Last host after 2 s | 2 | 0 | 1 |
| Logged late | 2 | 1 | 7 |
| Legitimate requests blocked | 0 of 468,816 | 0 of 471,052 | 0 of 437,935 |
| Attacks that an armed server took | 34 of 16,084 | 24 of 16,081 | **296 of 14,979** |
| Attacks that ran on, with only their fault stopped | 5,301 | 4,808 | 4,400 |
| Variants that a guard left `unchecked` | 0 | 1 | 48 |
| Servers that stopped answering | 0 | 0 | **295** |

A third of the attacks ran on, where half had. Those that were taken with the first two seeds are nearly all one variant of `redis/range-past-end`, as far as the results list them. The `unchecked` ones that they list are another, whose replay was over its budget.

**The servers that ended were sent variants of `redis/stale-name`.** That looks like [the known case](../decisions/quiet-level.md), in which a variant first uses the freed name at a site that has no signature yet. The last table had only the first two seeds, and 0.3.0 lost 48 servers with the second.
It is not new. With that seed and 150 hosts on one machine, 694dc24a and a3b3cadc each lost four Redis servers to the same bug, in one run each.
