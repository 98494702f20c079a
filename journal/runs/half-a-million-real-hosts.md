# 500,000 real hosts

One bug reaches 90% of 500,000 real processes in 0.5 s, and 99% in 1.2 to 1.5 s, against a limit of 0.28. About ten machines in 250 lose half of their time to a hypervisor, and their last hosts take 20 to 40 s or never finish.

## The questions

One machine holds about 5,000 hosts, and they all share one speed. So only a cluster can answer these:

1. Does `worldwide` work at all with real processes: 2,083 hosts to a machine, 48 sites, 340 ms and 1% loss? Where do such a machine's cores go? Twelve machines of 8 cores, with 25,000 hosts, are as crowded as the full size, so they answer that.
2. What do the changes that follow from that profile gain at 160,000 hosts, on 60 machines?
3. How long does one bug take to reach 500,000 hosts, on 240 machines, and why are the last ones last?

## The rehearsals

`worldwide` ran with `--hosts 25000` on two sets of twelve machines. A cell has the median and the worst of eight outbreaks, in ms, and each row is one run.
The first set lost 20 to 45% of its last machine's time to a hypervisor, and the second almost none. **The same program was three times slower to the last host on the first.**

| Set | Program | First host | 90% | 99% | Last host |
|---|---|---|---|---|---|
| First | 10f9e236 | 278, 415 | 691, 917 | 966, 1,986 | 2,265, 5,040 |
| | The same, with three machines being profiled | 223, 308 | 748, 979 | 1,483, 1,936 | 3,007, 4,591 |
| | The same again | 216, 254 | 552, 717 | 836, 1,382 | 1,507, 6,260 |
| | Engines in the batch class | 206, 239 | 638, 716 | 1,060, 1,083 | 2,503, 3,131 |
| | The whole lab 10 nicer | 202, 212 | 584, 602 | 846, 985 | 1,851, 1,943 |
| Second | 10f9e236's behaviour | 193, 199 | 437, 450 | 514, 539 | 605, 655 |
| | | 194, 208 | 440, 458 | 524, 674 | 638, 1,233 |
| | | 191, 200 | 425, 461 | 511, 610 | 614, 708 |
| | **A host yields after it has enforced** | 200, 219 | 431, 457 | 508, 527 | 585, 657 |
| | | 196, 206 | 404, 414 | 472, 486 | 520, 628 |
| | | 196, 209 | 426, 442 | 504, 509 | 560, 627 |
| Second, and one machine has three cores | 10f9e236's behaviour | 193, 199 | 433, 456 | 679, 785 | 846, 1,250 |
| | | 202, 215 | 496, 548 | 727, 1,324 | 1,129, 2,374 |
| | **A host yields** | 198, 204 | 431, 476 | 584, 861 | 652, 1,510 |
| | | 196, 201 | 427, 435 | 603, 681 | 664, 754 |

On the slowest machine the last host's voucher arrived after about 350 ms, and was read after 2,000. It waited behind the certificates and blocks of neighbours that enforced already.
So a host that has enforced a lone signature now waits at its usual priority for 1.5 s. The two ran in turn, as one program with a switch. **By itself that gains about 55 ms on even machines, and 190 or more beside a slow one.** It gains a host that has a machine to itself nothing.

Three guesses were wrong. The batch class, in which a waking engine does not interrupt another, changed nothing. With every engine in the real-time class the run did not end in time.
And the machines' tunnels did not wait behind the engines, since Linux gives each session a share of its own: a nicer lab left their waits as they were.

The log was late in every run, since two more rounds among members 340 ms apart take most of its second.

## 500,000 hosts

071e6657 ran `cordon lab run testing/scenarios/worldwide.toml --packed DIR --machines A,B,... --place N` twice, on virtual machines of 8 cores with an MTU of 1500. Their processors differ, and their traffic goes through tunnels that use the same cores.
The first run had 250 machines. The second left out the 24 that had been slowest. At this crowding the lab shares its program's pages, which saves hosts about 28% of their processor time.

A cell has the median and the worst outbreak, in ms from the detection of a bug in a harness, so no search is included. The last three rows have the % of the cores' time in programs, the kernel, network interrupts, the disk, idle and stolen.
The limit adds three replays, the trip to the members, one round of seals to the last site, and 0.14 ms of a core for each host. A machine is *robbed* if its hypervisor took over a third of its time.

| | 250 machines | 226 machines | Limit |
|---|---|---|---|
| Evidence is ready | 13, 34 | 8.7, 12 | 0.4 |
| Witnessed | 33, 65 | 26, 67 | 0.8 |
| Admitted by f+1 members | 104, 161 | 114, 142 | 58 |
| The first host enforces | 246, 298 | 229, 266 | 171 |
| Half of the hosts | 386, 459 | 379, 427 | 245 |
| 90% of the hosts | 519, 589 | 507, 563 | 274 |
| 99% of the hosts | 1,465, 1,862 | 1,165, 1,418 | 284 |
| The last host | 27,964, never | 40,289, never | 284 |
| ... without machines that were left out | 16,419, 24,900 | 9,160, 12,312 | 284 |
| ... without robbed or left-out machines | 1,303, 1,451 | 1,721, 7,639 | 284 |
| Half of the machines have finished | 526, 594 | 534, 614 | 245 |
| 90% of the machines | 1,035, 1,084 | 961, 1,102 | 274 |
| All machines, before the first outbreak | 4, 9, 1, 1, 75, 9 | 4, 10, 1, 1, 76, 7 |  |
| All machines, up to 90% of the hosts | 25, 17, 3, 3, 38, 14 | 29, 19, 4, 3, 34, 11 |  |
| The last machine, from the first host on | 23, 22, 4, 6, 0, 45 | 20, 18, 3, 6, 0, 53 |  |

- **Both targets are missed:** 99% in 700 ms, and the last host in 1,000. The 90% are within twice the limit.
- **The size of the fleet costs little.** The first host is about 40 ms later than among 25,000 on the second set, and the 90% about 90 ms. Each signature was in the first host's log within 850 ms, and all hosts were ready after 61 and 68 s.
- **The tail is about ten machines that collapse.** Nearly all had lost half of their time or more, and were never idle. Leaving them out only brought others to that point, so the cause is not a few bad machines.
- The lab gave up on nine machines and on five while they were being checked, and counts their hosts as late. It never saw 15 and about 1,700 hosts enforce, and those figures include hosts that it could not ask.
- None of 944,553 legitimate requests was blocked, and none of 948,264 variants was allowed. Five calls got no answer in 10 s.
- The worst machine's clock was known only to within 1.5 to 1.8 s, so a slow machine's own times are no more exact than that.

## 160,000 and 40,000 hosts on 480 cores

816a1960 ran on 60 such machines, with the same kinds of cell. [The last table](crowded-at-forty-thousand.md) is from other machines, and its outbreaks began while sandboxes were still starting, which the lab now waits for. So the two show a direction, and no gain of any one change.

| | `crowded` | Again | Limit |
|---|---|---|---|
| Evidence is ready | 11, 30 | 13, 30 | 0.5 |
| Witnessed | 21, 124 | 38, 48 | 1.0 |
| Admitted by f+1 members | 43, 152 | 57, 117 | 15 |
| The first host enforces | 82, 189 | 130, 163 | 42 |
| Half of the hosts | 248, 343 | 264, 291 | 73 |
| 90% of the hosts | 440, 513 | 411, 461 | 97 |
| 99% of the hosts | 1,695, 2,017 | 848, 990 | 108 |
| The last host | 15,355, 20,958 | 7,883, 13,552 | 108 |
| ... without robbed or left-out machines | 15,355, 20,958 | 1,409, 4,691 | 108 |
| Half of the machines have finished | 521, 594 | 437, 446 | 73 |
| 90% of the machines | 1,329, 1,731 | 1,052, 1,260 | 97 |
| All machines, before the first outbreak | 5, 8, 1, 0, 79, 7 | 7, 8, 1, 0, 78, 6 |  |
| All machines, up to 90% of the hosts | 42, 22, 3, 2, 20, 10 | 41, 21, 4, 3, 19, 12 |  |
| The last machine, from the first host on | 32, 26, 5, 7, 0, 29 | 30, 16, 4, 6, 1, 43 |  |

| | `scale`, 40,000 | `thirty-bugs` | Again | Limit |
|---|---|---|---|---|
| Evidence is ready | 13, 21 | 17, 1,993 | 18, 1,990 | 0.5 |
| Witnessed | 31, 46 | 75, 2,027 | 102, 2,031 | 1.0 |
| Admitted by f+1 members | 52, 64 | 110, 2,048 | 141, 2,063 | 14 |
| The first host enforces | 85, 104 | 425, 2,145 | 553, 2,248 | 42 |
| Half of the hosts | 130, 149 | 494, 2,208 | 618, 2,332 | 60 |
| 90% of the hosts | 183, 199 | 599, 2,293 | 732, 2,532 | 72 |
| 99% of the hosts | 292, 313 | 1,234, 2,679 | 1,533, 3,033 | 73 |
| The last host | 462, 536 | 3,070, 4,417 | 5,087, 9,435 | 73 |
| ... without robbed or left-out machines | 303, 326 | 1,960, 4,282 | 2,714, 5,370 | 73 |
| Half of the machines have finished | 185, 200 | 644, 2,403 | 772, 2,565 | 60 |
| 90% of the machines | 266, 289 | 1,510, 2,836 | 1,978, 3,390 | 72 |
| All machines, before the first outbreak | 2, 2, 0, 0, 92, 3 | 2, 4, 0, 0, 90, 4 | 2, 5, 0, 0, 89, 3 |  |
| All machines, up to 90% of the hosts | 24, 11, 2, 1, 55, 7 | 37, 26, 3, 2, 21, 11 | 35, 27, 3, 2, 20, 13 |  |
| The last machine, from the first host on | 26, 12, 2, 1, 9, 50 | 29, 22, 4, 4, 4, 39 | 21, 21, 3, 7, 2, 46 |  |

One bug among 40,000 kept every promise. Thirty broke the deadline 137 and 149 times, and in the second run 31 hosts also came back late and 55 calls went unanswered. Every target is missed, by less than before.
A reporter of these scenarios now starts its harness cold, which is most of its 13 ms. We do not know why one bug's evidence took 2 s in each run of thirty.

## What stands in the way

**A machine with more work than time starves some of its hosts.** Their packets arrive within about 0.6 s, and are read up to 40 s later. We listed the threads of three slow machines every few seconds of the second `crowded`:

| Around the first outbreaks, of 2,667 hosts | At most |
|---|---|
| Engines that were runnable at their usual priority | 1,753 |
| Engines that were runnable at the higher one, at another moment | 734 |
| Stores' threads that were runnable | 695 |
| ... that waited for the file system's journal | 651 |

So the disk's work for one signature falls into the next outbreak, and an engine at the usual priority can wait for as long as others have pulses to read. It cannot raise itself, since it has no core.
Yielding puts more engines there, and so may add to this. One run without it was worse still: 692 ms to the 90%, and 28 s to the last host in the median outbreak. But that run followed one that we had killed, so it decides nothing.

The next things to try are to spread the writes and the tables' syncs over more time on a crowded machine, and to let a timer of the kernel, or another thread, end a yield. Beyond that, only a cheaper signature helps: at 2.3 ms a host, 2,000 hosts need 1.2 s of a machine that has half of its time.

## What failed

- `all-at-once` has 100 outbreaks, and our time-out ended it before its check. So it has no result, and `power-cut-full-log` was not tried.
- Three further runs of `crowded`, which were to compare ways to yield, failed because our time-out had put the machines out of step.

The rehearsals cost 41 core-hours, the 60 machines 162, and the 250 machines 328, of which 96 were their start.
