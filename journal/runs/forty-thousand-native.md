# 40,000 real hosts with native replay and the pulse

## The question

One machine holds 2,000 hosts at the crowding of a full run, and the simulator has no shared cores, sockets or sandboxes. So neither can say:

1. Do the pulse, the tree and the vouchers keep the deadlines with a real roster of 40,000, and what does a member then receive?
2. Does a storm of 5,000 detectors, each of which starts a sandbox, delay the members and the last host?
3. Does a fleet of that size catch up on 10,000 signatures within 5 s of a power cut?

The earlier figures are from 60 machines of 8 cores, so these runs use the same. Two such machines first show that the build and the commands work there.

## The first run, at 621219d5

Each scenario ran once, with an MTU of 1500. Two times are the median and the worst outbreak, in ms. "Stolen" is the largest share of one machine's time that its hypervisor took during an outbreak.

| Scenario | Confirmed | Half of the hosts | 99% | Last host | Late outbreaks | Catching up | Stolen, % |
|---|---|---|---|---|---|---|---|
| `no-faults` | 109, 135 | 155, 183 | 298, 438 | 696, 1,019 | 0 of 20 | | 64 |
| `storm` | 90, 122 | 142, 169 | 281, 391 | 815, 1,324 | 0 of 20 | | 61 |
| `thirty-bugs` | 292, 2,043 | 341, 2,083 | 949, 2,300 | 3,295, 7,092 | 136 of 150 | 6,366 | 67 |
| `power-cut-full-log` | 209 | 255 | 551 | 2,368 | 1 of 1 | 4,941 | 32 |

No run blocked a legitimate request, allowed a variant after immunity, or broke a safety promise.
In the last, the lab fell up to 12 s behind. Two of its three bugs had a signature before their detectors were handed them, so only one was timed.

- **The slowest machine sets the last host.** The median machine lost 2 to 4% of its time, and two lost 40 to 50% during `thirty-bugs`. Among outbreaks that were confirmed in time, those two had 7,306 of the 7,370 late hosts.
- **Its hosts wait for a core, and not for a packet.** In `no-faults`, the median slowest host got its packet at 147 ms, read it at 364 ms and enforced at 663 ms. So the lever is a host's processor time for each signature.
- **Both late confirmations waited for their one detector's own replay,** for 1.3 and 2.0 s.
- **The fleet's size did not slow the committee.** The same `thirty-bugs`, with 1,334 hosts on two machines, confirmed in 981 and 4,924 ms. There the members, the witnesses and the lab's probes fall on 16 cores.

On one ordinary machine, the agents' engines took half of the busy time of `thirty-bugs`, the sandboxes and the threads that serve them a quarter, and the lab 8%.

## The second run

The question is whether less work for each signature, and an engine that outranks its neighbours during a turn, shorten the tail on machines that a hypervisor stalls. One idle machine has no such stalls.

This is 7d205cb5, once, **on other machines, which lost less time.** So the gain is not the changes' alone.

| Scenario | Confirmed | Half of the hosts | 99% | Last host | Late outbreaks | Catching up | Stolen, % |
|---|---|---|---|---|---|---|---|
| `no-faults` | 110, 137 | 152, 182 | 264, 511 | 348, 986 | 0 of 20 | | 56 |
| `storm` | 86, 122 | 133, 170 | 269, 370 | 460, 762 | 0 of 20 | | 50 |
| `thirty-bugs` | 294, 876 | 346, 927 | 649, 1,264 | 1,390, 2,069 | 2 of 150 | 1,616 | 52 |
| `power-cut-full-log` | | | | | None timed | 2,954 | 47 |

- **A host that has read its packet now finishes.** In `no-faults`, the median slowest host enforced 0.4 ms after reading, and not 299 ms. It still waited 200 ms to read.
- **The slowest machines still set the last host.** In `thirty-bugs`, one that lost 43% of its time had 283 of the 452 slowest hosts. Their packets came at 346 ms, and were read at 1,304 ms. Seven hosts were late, and eight outbreaks reached the last log late.
- **`power-cut-full-log` no longer times outbreaks at this size.** The lab fell 9 s behind while it restarted hosts, and all three bugs were covered before their detectors got them. We think that other machines' probes reported them first, but did not confirm it.

## Real faults in a storm

The question is whether the promises hold when the network itself fails under 40,000 hosts: a region is cut off, machines lose power or are destroyed, and then the fleet is split so that neither half has a quorum.
The lab's own faults are made inside its relays and agents, and namespaces on one machine hold only 480 hosts. The same machines first repeat three scenarios, to see what a cheaper start and a higher priority while waiting gain.

At 044898fd, `outside-storm` cut ten machines off from second 8 to 28, cut the power of two from 10 to 16, destroyed one at 12, and split the fleet in halves from 42 to 51.
None of 81,147 legitimate requests was blocked, and none of 73,157 variants allowed. Of 30 timed outbreaks the median reached the last host in 486 ms, and three were late: 2,007 ms at second 19, and 3,984 and 2,570 ms just after the last heal.
The slowest of 36,124 returns took 4,255 ms. One entry, from the moment of the first cut, was never seen in the logs of 231 hosts. The lab's own links dropped and came back for 4 s after the last heal.
Only this summary survives. We gave the machines back before we saw that the record had not been copied, and lost the three other scenarios with it.

## Why the lab fell behind

The lab started hosts from threads of ordinary priority, which queued behind every host that was already up. A start likewise queued behind those hosts' turns, and a member's has the most to read.
Both now have a higher priority. These are single runs of `power-cut-full-log` with 500 hosts and only 200 signatures, on eight shared cores.

| Milliseconds | The lab's lag | From the first start to the last | To the last host's being ready | The slowest host, from its own start |
|---|---|---|---|---|
| Before | 4,411 | 6,384 | 7,725 | 1,550 |
| The lab starts hosts together, and members go first | 75 | 519 | 4,458 | 4,160 |
| Every start outranks ordinary work | 9 | 599 | 3,831 | 3,345 |

**So the 2,954 ms above flatters the fleet:** the lab spread the starts over many seconds, and each host counted from its own. A run of the second row took 10,076 ms while other work had over half of the cores.

With 10,000 signatures, a start also checked the vouchers in every block since its snapshot, where the last block's are enough. Without that, and with cheaper tables, 26 restarts of 13 hosts
took a mean of 36 ms of CPU in place of 44, on a busy machine. At 83 hosts to a core that is still 3 s. The rest is flat.

A guard that the lab tests can report a bug before its detector does, which would explain the outbreaks that were not timed. Such a report now starts the outbreak's clock.

## Rehearsing the real faults

`outside-storm` asks whether the promises hold when real partitions and power cuts, of which the lab is not told, fall on a storm. One machine cannot give that storm's size.

Five rehearsals with `testing/bench/scale/outside.py` and 480 hosts broke no safety promise, and each missed some deadline on its shared cores. In two, confirmation stalled for 25 and 36 s after a cut that had left no quorum,
and some detectors got no answer in 10 s. Our first guess was the shared disk, but the second ran in memory. Both had only about four cores, because other work took the rest, so we think that the piled-up detections overloaded them.
[Later runs](../bugs/starved-members.md) showed that the members were starved. In two other runs the first outbreak after the heal was confirmed in 0.5 and 2.1 s. After 18 simulated cuts, at different moments of a confirmation, the log resumed within 0.45 s.

## The third run

The question was whether the gains at 2,000 hosts hold at 40,000, and what a power cut costs when all hosts really start together. These machines had no AVX-512, and hypervisors took up to 63% of their time.
Each row is one run. Two times are the median and the worst outbreak, in ms. [`thirty-bugs`](../decisions/full-cores.md#the-higher-priority-was-undone) has its own table.

| | Build | Confirmed | Last host | Late outbreaks |
|---|---|---|---|---|
| `no-faults` | f6e7cf17 | 105, 158 | 614, 1,033 | 0 |
| `no-faults` | 5b74b12e | 108, 150 | 673, 885 | 0 |
| `storm` | 5b74b12e | 123, 172 | 821, 1,436 | 0 |
| `all-at-once` | 5b74b12e with the old priorities | 278, 687 | 970, 5,609 | 12 of 100 |
| `power-cut-full-log` | The same | 5,960, 6,630 | 17,894, 38,407 | All |
| `power-cut-full-log` | 5b74b12e | 5,897, 10,072 | 14,686, 22,002 | All |

In `all-at-once`, none of 451,751 legitimate requests was blocked, and none of 455,401 variants allowed. Five of 399,887 returns were late, and one of those hosts was still behind at the end.

**The power cut missed its deadline on every host.** The first caught up after 8 s and about 70% by 10 s, but some had not when the run ended. 709 calls had no answer in 10 s, and no answer was wrong.
The machines were 90% busy for 30 s, half of it in the kernel. On one machine, 667 hosts on eight cores take 7.6 s, and have no such tail.

The first run of `thirty-bugs` reported that an immune host had allowed a variant. The lab's estimate of that machine's clock had stepped back by 13 ms, and the call had ended before the host enforced. Commit fc526374 fixed the lab.

## Where the power cut's tail comes from

One machine does not show the tail, so only the full fleet can say whether a cheaper start and fewer requests for freshness remove it, and where the rest of the time goes.

At 4855e42a they did not remove it. The slowest host caught up in 29,573 ms, outbreaks confirmed in up to 15,088 ms, and the last host enforced after 24,074 ms.
Each machine sampled `/proc` once a second, and we read a profile of one. The hosts were started about a second into the samples.

| Seconds into the samples, on a typical machine | First host | Half | 90% | Last |
|---|---|---|---|---|
| Started | 1.3 | 2.8 | 4.1 | 4.7 |
| Caught up | 4.8 | 5.6 | 12 | 22 |

- **The members had no core.** Of the six that we looked at, two got 3 to 6% of one for 17 s, and spent the rest of that time ready to run. Between 200 and 1,000 threads were, and every engine takes its turn with a member's weight.
  Each of the six had a full socket, and dropped 74,000 to 176,000 datagrams. Five members were themselves ready only after 14 to 31 s.
- **The first hosts to be ready filled the machines.** The lab attacks a host once it has caught up, which starts a sandbox and arms 10,000 names. Page faults in those sandboxes took a quarter of the machine in the next five seconds.
  The table of names had doubled its way to 4 MB, and left as much behind.
- **It was not the disk or a kernel lock.** No machine waited for its disk over 1% of the time. We had guessed at a queue for the locks behind seccomp and namespaces, but the members were never asleep.

[The bug's entry](../bugs/crowded-catch-up.md#at-40000-hosts) lists what changed.

At 278bbc88 we asked whether those changes work. [The benchmarks](benchmarks-of-many-commits.md#40000-real-hosts) have the figures: the slowest catch-up fell from 29,573 to 5,719 ms.
**We cannot say how much of that is ours.** Hypervisors took at most 12% of a machine in this run, and 66% in the last, and we ran no old build on the same machines.

`all-at-once` has no verdict at either commit. It lasts over 600 s, and we gave it 240 and then 600, which wasted 112 core-hours.
The second run's log ends after 97 of 100 outbreaks, with 97 signatures and none of 395,518 legitimate requests blocked.
