# Crowded machines repair more slowly

A host whose timers fire late spaces out its grafts and polls by 32 times that delay. The hosts of one machine hash the roster once between them.
The lab can starve hosts of processor time, and runs the hosts of a very crowded machine at one address and from huge pages.

**At full size this did not end the collapse under thirty bugs,** and [may have made it worse](../runs/crowded-at-forty-thousand.md#thirty-bugs-before-and-after-slower-repairs). The pause has since been [removed](leaves-only-listen.md).

All local figures are from four cores of a virtual machine whose other cores, and at a low priority these too, were busy with compilers. Each is one run unless it says otherwise.

## The problem

At 40,000 hosts, one machine lost 73% of its time. A lone signature reached its last host after 3.5 s at the median, where its 667 hosts needed 0.6 s of what was left. With every failure at once it took 25 s.
At 160,000 hosts the machines were 98% busy before the first event.

1,333 hosts on four cores, which is as crowded, showed the same. At 694dc24a they took 325 s to be ready, and confirmed none of seven outbreaks in four minutes.
Each host sent and received 30 datagrams a second, where an idle one gets two. Once pulses were late, every host kept grafts with all 16 neighbours and polled four times a second. That filled the cores, and so the pulses stayed late.
The allowance of [the earlier entry](lateness-makes-no-work.md) only put this off by 400 ms.

## Repair slows down with the host's own delay

The allowance now also remembers how late the host's timers have been. Each further wave of grafts, and each poll, waits 32 times as long, up to 1.5 s. At that limit the wave of ten neighbours is left out.
No peer can make a timer late, so a host with a core to spare repairs as fast as before.

| `crowded` with 1,333 hosts | Ready after, s | Last host in six outbreaks, ms | Grafts a second, at most |
|---|---|---|---|
| 694dc24a | 325 | Never | |
| The pause, with all three waves | 49 | Not finished in 70 s, but all six were logged | 4.3 |
| Members in the real-time class, as from 8,000 hosts | 24 | 849 to 2,303 | 3.4 |
| Both | 26 | 1,382 to 2,260 | 0.6 |

**We first gave the pause too much credit.** Here 31 members share the four cores, and their place in the scheduler did most to end the collapse. The second row still had twelve copies of each sealed pulse, which is why the widest wave is now left out.

`slow-cores` is `all-at-once` with 83 hosts on a core that loses two thirds of its time, and members in the real-time class.

The two ran in turn, three times. The pause's second and third runs also left out the widest wave, and had the locked program and the larger socket that are described below.

| Three runs | Last host in the worst of six outbreaks, ms | Slowest return, ms | Calls unanswered for 10 s | Promises broken |
|---|---|---|---|---|
| No pause | 2,525, 1,122, 4,630 | 5,619, 1,730, 7,855 | 6, 6, 7 | 4, 3, 4 |
| The pause | 1,450, 675, 1,264 | 2,851, 1,708, 1,904 | 0, 0, 0 | 0, 0, 1 |

That one breach was a guard that was too busy to check a variant. Checks run at a niceness of 0, and so get almost nothing while engines fill their core.
The runs gave members the real-time class by a trial switch, since a fleet this small does not get it.

In the first run that core was never idle. Engines took 52% of what the thief left, sandboxes and their threads 32%, the API 6% and the store 1%.

## A start among 500,000

A start hashed the roster four times: the original, the cache's file, the shared copy, and the records for the fleet's id. Hosts take each other's word only for files that are 2 s old, and in a first start none is.
Each host also kept two bytes for every other, and ranked the whole fleet into a list of 8 MB for the first draw.

- The code cache now has a *summary* beside the roster, with the records' hash and a byte for each host. It is shared and trusted as the copy is.
- The lab makes both, waits until they have settled, and offers them to its hosts.
- A draw keeps only each datacenter's best 42.

In a fleet of 100,000 a host of a debug build now reads 1 MB as it starts, and uses 14 to 27 ms in its first three seconds. At 500,000 the draw adds about 4 ms. A running host and its warm sandbox take about 3 MB and six process ids.
Our first version put the summary beside the copy, where the two overwrote each other's offer, and hosts still read up to 234 MB. Only a count of bytes read showed that.

Every machine still derives every host's keys, which takes 6 s on eight cores. Passing them round would put 14 GB through place 0.

## Most of a crowded host's turn is misses

A profile of 333 hosts to a core is flat, and functions of three instructions show up in it. A wake costs about 350 µs, since hundreds of other processes have run since the last.

| 600 hosts, three outbreaks | Cores busy | Idle host, % of a core |
|---|---|---|
| As they were | 0.72, 0.75 | 0.075, 0.066 |
| The program at one address in every host | 0.61, 0.63 | 0.054, 0.060 |
| Its code in huge pages | 0.58 | 0.057 |
| Both | 0.52 | 0.056 |

**That is a gain for the lab, and none for a real host.** So the lab does it only above 150 hosts to a core, and the benchmarks at 35 and 83 stay comparable. A build with the lab is aligned for huge pages in any case.

The test machines' kernels also reclaim cold pages of files. A real agent locks its program, and the lab's hosts did not, so the lab now locks it for them. We did not measure what that gains.

## Junk

`all-at-once` dropped about 4,300 datagrams for each member and outbreak. That matches its first burst of 9,000, less the 3,600 that a socket held, so the steady rate was never the cause.
A member's main socket now holds 14,000. Sorting senders in the kernel would not help, since each burst comes from hosts that were honest until then.

Seven members on four cores got a burst of 15,000 candidates each. Their sockets dropped 78,889 datagrams before, and 6,182 after. **It made them no faster:** they dropped the rest as stale, and confirmed in 1.1 to 2.8 s before and 1.2 to 3.3 s after. Those members were short of cores.

## What the mass return costs

166 hosts with 10,000 signatures, started at one instant on two cores, were all ready after 3.2 and 3.7 s, and had used 33 ms each. The profile is flat: no function has over 5% of the hosts' time.
Warming sandboxes takes 17% and the arming table 5%, both after the host is ready. Nothing was changed for this.

The backlog of `power-cut-full-log` took 260 s among 40,000 hosts, so its waves now overlap. With 80 hosts on four cores it still logs only 34 entries a second, and we have not shown that it is quicker at any size.
A log that the lab writes itself would be, but needs its evidence too, or the audit fails.

`goodput.py` could not be timed on that machine. Both 694dc24a and the new code ran out of time at 15 bugs a second.

In a fleet of up to 16 hosts for each seat, finding the spare evidence replicas ranks every host for every signature. With 200 hosts and 10,000 signatures that was over half of a start. It is still so.

## What stands in the way at 333 hosts to a core

With all of this, that day's cheaper certificates, and members put in the real-time class from outside, `crowded` with 1,333 hosts reached its last host in 1,271 to 2,050 ms. The target is 1,000.
Of 15 s that the fleet used in two outbreaks, its 31 members took 4.5, and the sandboxes for the lab's probes and the witnesses 2.4. Among 160,000 a machine has one member at most, and one probed host. An ordinary host used about 3 ms in 3 s.

**Lateness still widens the flood.** A traced leaf got eight copies of one certificate and about 25 datagrams in all, because parents were later than the 400 ms of the allowance. It also woke its API thread four times, with no server to tell.
The next things to try are to add the pause to the wait before a flood widens, and to leave that thread asleep.
