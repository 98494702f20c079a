# An outbreak's work, whatever the delay

[The first runs under load](../runs/load.md) left a fleet that collapsed on starved cores. We counted each kind of message and its CPU time by role, found each way in which delay made work, and removed most of them.
On one simulated core a burst now costs 1.7 times what it costs on 32, where it cost about 5.5 times. The aims for CPU time, datagrams and a lone bug's latency are still missed.

## Where the time goes

These are two runs of `thirty-bugs` with 2,000 hosts on 32 idle cores and the WebAssembly engine, after the first six changes below. One had counters, and one had `perf`, whose figures include the fleet's first start. The agents took 440 and 421 s.

| | CPU, s |
|---|---|
| Ordinary hosts' engines: the program, and the kernel | 158 and 53 |
| ... of which curve arithmetic | 82 |
| ... of which timers, where pulses and certificates are checked and passed on | 128 |
| ... of which blocks | 37 |
| ... of which copies of certificates | 14 |
| Their workers and replays, with the hashing of modules at a start | 64 |
| Their APIs | 8 |
| Members' engines, and their workers | 43 and 9 |
| The lab | 20 |

In a stream a host checks two pulses, three certificates and two blocks a second. That machine has AVX2 but no IFMA, and the members' keys are decompressed only once.
So the aim of 0.9 ms for a signature is about the cost of its two checks. The prototype that set the aim had no log, and so only one check.

## The loops

A collapse of 450 hosts on about three cores sent 2.5 million claims and 1.9 million `Ask`s in 100 s, and members pulled 57,000 inputs for 150 bugs.

`starved_cores.rs` in the simulator's tests runs one burst among 450 hosts that share a few cores. On 32 cores that takes 21 s of work. The table has the seconds of work on fewer, with all of the first six changes, and then without each.
Each cell is one seed, so differences under about 2 s mean little.

| | 4 cores | 2 cores | 1 core | ... and its datagrams, thousands |
|---|---|---|---|---|
| Before | 38.3 | 57.6 | 116.4 | 3,799 |
| All six | 27.4 | 37.3 | 43.4 | 1,155 |
| Without 1 | 33.5 | 43.7 | 63.5 | 2,028 |
| Without 2 | 30.4 | 40.2 | 52.4 | 1,489 |
| Without 3 | 29.0 | 36.6 | 49.1 | 1,359 |
| Without 4 | 29.1 | 37.3 | 48.0 | 1,300 |
| Without 5 | 28.5 | 37.3 | 47.9 | 1,302 |
| Without 6 | 30.5 | 37.3 | 43.4 | 1,155 |
| All seven | | | 36.4 | 1,019 |

| | How delay made work | The change |
|---|---|---|
| 1 | A slow host fired its timers with the answer still in its socket | An ordinary host reads its socket first |
| 2 | A member asked four more claimants in each round, and all of them sent their inputs in the end | It cancels those requests, and a claimant answers only once it has read its socket |
| 3 | Claims were repeated at a fixed rate | After the deadline each pause is about as long as the wait so far, up to 16 s |
| 4 | Each datacenter that met a late bug started 22 replays | An aggregator's `Want` does not count once the submitter has claimed |
| 5 | Each detector of a storm outranked the relays for a second | Only a submitter that others depend on does |
| 6 | Each leave to recruit searched more of the fleet | A search keeps its volunteers, and slows down by its own host's lag |
| 7 | With change 1, a slow host read a late `Want` before it claimed | The `Want` does not count once the claim is due, and queued replays end with the certificate |

A host also checks a waiting certificate before it fires other timers, pulls one, or floods a block. We did not measure that by itself.
What still grows with the delay is the members' heartbeats and repeats, at a fixed rate, and one claim for each submission in 16 s.

**The price of 3.** A submission that has waited for a long time can take 16 s to resume. A partition does not cause that, because the first firm pulse ends the pause. A link that loses only what the host sends does, and so do witnesses that come back after all were down.

## Native replays

With native builds the same scenario collapsed on 32 cores. The main cause was a lock in the kernel, at each sandbox's start. These came after it:

| Finding | The change |
|---|---|
| Each host synced its table files at each certificate. A lone signature's prevote came after 690 ms instead of 270 | An agent that has seen no server spreads those writes over up to a minute. With a delay of 3 to 6 s the prevote came after 317 ms |
| Each certificate and block still woke two threads, which built every table twice | Only what can lift a signature does so, until a server connects |
| Each log line cost a replay, on every host that had detected or blocked the bug | The bug's name gives its kind and place |
| A member's engine had a niceness of -15, and its sandboxes 0 | A replay has the priority of the thread that waits for it |
| The lab repeats 240 checks until the certificate arrives, and those had the same priority as its relays | The agent lowers its niceness by 5, except for checks |

These are runs of `thirty-bugs` with 2,000 hosts on 32 cores. Times are the median and the worst outbreak, in ms. The last two rows ran in turn, on a virtual machine whose host grew quieter with each pair.

| | Confirmed | Last host | Agents' CPU, s |
|---|---|---|---|
| Tables delayed by 3 to 6 s, no replay for log lines, sandboxes at their caller's priority | 932/4,764, 781/3,829, 694/3,126 | 2,598/5,970, 1,973/5,045, 1,774/4,690 | 474, 457, 404 |
| 3892fb43, whose sandboxes met another lock in the kernel | 1,334/6,709, 1,416/5,655, 1,376/5,294 | Worst: never, 20,379, 31,685 | 615 to 674 |
| Cheaper sandboxes, and no thread woken for a certificate | 853/10,865, 750/2,958, 465/2,292 | 2,040/11,777, 1,915/4,208, 965/3,472 | 547, 385, 313 |
| ... and checks outranked (chosen) | 818/4,746, 471/4,021, 403/1,981 | 2,300/6,493, 908/5,120, 711/2,149 | 463, 360, 288 |

Every run missed deadlines. The slowest outbreaks had inputs of 50 KB, and waited 1.1 to 4.4 s for their witnesses. We did not find out why.

The result then ran in turn with 388460d0. Its worst outbreak is about as late, and its median one takes about twice as long. The agents use less processor time, but the machine uses 18% more.

| Commit | Confirmed | Last host | Breaches of `deadline` | Agents' CPU, s | A lone bug's worst last host |
|---|---|---|---|---|---|
| 388460d0 | 233/2,722, 249/1,666, 266/2,839 | 414/4,223, 464/2,378, 479/4,742 | 14, 10, 20 | 511, 478, 543 | 142, 146, 147 |
| a3e54867 | 417/1,692, 563/5,249, 386/2,662 | 792/2,676, 1,203/5,501, 714/3,060 | 20, 31, 16 | 305, 390, 311 | 205, 202, 194 |

In all six runs the slowest outbreaks were in the burst at 28 s. In the worst, a detector's own replay took 5.1 s to end.

## Not done

| Option | Why not |
|---|---|
| Flood certificates to 8 neighbours and not 16 | We estimate 3 datagrams and 0.25 ms less for a host. With 30% of 40,000 hosts bad, about every second outbreak would leave a host to wait for a pulse |
| Flood no block of signatures | In a stream a host gets about six copies of each block, since most hold a signature that no certificate has had. The same tail would grow, for an estimated 5% of the CPU time |
| Hash chains in place of a pulse's seals | They help only while nothing changes, which is when there is time to spare |
| Keep idle workers for 10 s and not 150 ms | With 150 hosts in a debug build on a busy machine, a lone signature cost a host 6.7 and 5.4 ms, against 6.8 and 6.5, and the whole run no less |
| Let a silent submitter probe one member | That saves little when each host has one or two submissions, and the pulse tells as much for nothing |

**A wrong guess.** We expected a bug that is revoked and allowed again to be enforced within 300 ms. If the newest certificate still lists it, only its block brings it back, so that test times its admission instead.
