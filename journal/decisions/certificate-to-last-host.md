# From a certificate to the last host

With 40,000 hosts at 83 to a core, the median host enforced a signature 46 ms after its certificate, and the last after about 590 ms. In a stream of bugs the last took 3 to 7 s.
We put that tail down to the scheduler, and an engine now takes each turn at full weight. We also narrowed the flood, and made a leaf's blocks wait for the pulse. The aim of 0.9 ms of CPU for a signature is still missed.

## The roofline

These are the µs of CPU in a median turn of an ordinary engine, from temporary counters. There were 480 hosts in two datacenters, on a busy EPYC machine with IFMA. Runs of one build differed by 15%.
The least is one wake-up with cold caches, which took 70 µs, and the check. A check of 21 seals took 205 µs by itself, and we estimate 120 for a pulse's 11.

| Turn | Least | Before, two runs | After, one run |
|---|---|---|---|
| A certificate | 275 | 430, 507 | 396 |
| A pulse | 190 | 252, 286 | 253 |
| A block | 275, or 205 with a pulse | 406, 488 | 306 more than the pulse alone |
| Starting and ending a write, in all | 0 | 258, 135 | 102 |
| **All that a signature adds to the engine** | 480 | 1,372, 1,345 | 798 |

The last column is from before every turn was at full weight. Its total is net of idling, and flatters it: that run's pulses cost less during the outbreaks, and its other turns add up to about 1,050. The agent's other threads added 1.1 ms in every run, most of it for the lab's checks.

| Stage at 40,000 hosts, ms | Least | At 621219d5 |
|---|---|---|
| From the first certificate to one in every datacenter | Up to 40 | |
| Half of a core's 83 hosts check it | 11 | 46 for both |
| The other half do | 11 | 143 more for 99% of hosts, and 541 for the last |

The link's cipher took 1.5% of the engines' time, and curve arithmetic about 40%. The rest is spread over wake-ups and system calls.

## The tail

The last hosts were on machines that lost half their time to the hypervisor, and had waited 0.5 to 4 s for a core while their neighbours kept up.
[We had seen before](the-last-host.md) that Linux bills a stall to the running thread. It then makes that thread wait until every other has had as long, or the core is idle.

A model shows the same tail. It has 80 processes on one core, which are woken every 100 ms for 1.3 ms of work. Three turns in 1,000 take 25 ms longer, and every third round is timed, as a certificate.

| Niceness of -20, instead of -5 | Median process, ms | Last process: median round | Worst round |
|---|---|---|---|
| Never | 83 to 92 | 1,685 to 1,812 | 2,184 |
| For a certificate's turn only | 60 | 1,437 | 2,338 |
| Never, with `SCHED_BATCH` | 82 | 1,822 | 2,123 |
| **For every turn** (chosen) | 55 to 57 | 137 to 153 | 297 |

The first and last rows are three runs. Our first guess was the second row. It fails because a host that stalled in a pulse never gets to see the certificate.
With 0.8 ms of work the core is idle at times, and the last process takes about 70 ms in every row.
**The price** is two system calls a turn. On the full core, another job of 5 ms at a niceness of -10 also took 101 to 114 ms instead of 78. An agent that may not raise its priority gains nothing.

## What else changed

| Change | Why | Gain by itself |
|---|---|---|
| A branch holds a block of confirmed signatures until its leaves' next pulse or certificate | The block took cores from hosts that had yet to check the certificate | One wake-up. The last host was no sooner among 2,000 on idle cores, and the last log came 190 ms later |
| A branch waits at a higher priority than a leaf | Its late pulses made 15 hosts ask for grafts | With the row above, 8.6 copies of eight pulses instead of 11.9, in one run |
| One lasting thread writes the store, when the engine is awake anyway | Starting a thread cost more than the write | See the first table |
| Certificates go down the tree to every host, and are flooded to six neighbours where the tree works | Each datagram costs both ends about 9 µs | 8.7 copies instead of 11.0, on a machine so busy that many hosts had grafts |

A host floods all 16 neighbours if its parent has not sent it the news, or it has had to do with a graft. In virtual time, with 40,000 hosts, one outbreak a row:

| Hosts that are silent | Hosts without the certificate after 60 ms | Copies sent, for each correct host |
|---|---|---|
| None | 0 | 7.6 |
| 10%, from the outbreak on | 0 | 8.6 |
| 30%, from the outbreak on | 0 | 10.6 |
| 30%, for 7 s before | 0 | 13.2 |

Copies always cross there, since no host waits for a core. **The price** is in the third row: we estimate that one such outbreak in seven leaves one host to wait for a pulse, where one in 6,000 did.

## Against gossipsub

This is one run of `testing/bench/peers/compare.py`, with these changes, 2,000 hosts and 32 idle cores. Times are from the certificate to the last host: the median and the worst, in ms.

| | Cordon | gossipsub | Floor | Aim |
|---|---|---|---|---|
| No faults | 79, 87 | 97, 126 | 46, 48 | 58: missed |
| 10% dead | 73, 79 | 90, 97 | | |
| 30% dead or silent | 75, 81 | 81, 103 | | |
| A host's CPU for a signature, ms | 2.10 (median host) | 2.64 (mean) | | Half: missed |
| Bytes for each host | 9,090 | 9,065 | | Half: missed |

Cordon's costs include the block and its write, and its bytes include the committee's.
**On a healthy machine the changes save a quarter of the bytes, and no time or CPU.** Two runs of 480 hosts in turn with 621219d5 agree: the last host took 83 and 77 ms, against 78 and 74.
An idle agent took 0.067% of a core, against 0.058%. The shorter tail has so far been seen only in the model.

## What failed

With 2,000 hosts on 32 idle cores, one run a row, at 3236152e. Times are the median and the worst outbreak, in ms.

| | Certificate to last host | ... with 30% silent | A lone signature: CPU, datagrams, bytes | Thirty bugs: last host, datagrams |
|---|---|---|---|---|
| As it was | 78, 224 | 70, 94 | 2.06 ms, 18.3, 12,368 | 837, 1,836; 2.7 million |
| The tree to every host, and a flood to 16 | 80, 113 | 71, 94 | 2.34 ms, 19.5, 13,163 | 712, 2,063; 2.5 million |
| The tree to every host, and `Have` to 16 | 99, 204 | 90, 127 | 2.16 ms, 24.9, 6,194 | 867, 3,069; 3.4 million |

Announcements halve the bytes, but a small datagram costs as much as a large one, and each slow parent causes pulls.

A first version put off every host's pull after a certificate by one tick, where now only a host with a parent does. That changed the run of seed 23000000104, which then broke `CaughtUp`.
Members' clocks ran at 203% and 297%, and gained 2.3 s on a host that was cut off. It then took a lease from a lagging peer's old pulse.
That is [a known limit](../../docs/threat-model.md#the-network), and **it is not fixed**: the seed passes only because its small fleet runs as it did before.

| Not tried | Why |
|---|---|
| Take a block on the pulse's word, and check none of its seals | That is the only way to one check for a signature. But a host stores those seals, checks them at its next start, and is shunned if it serves false ones |
| Hash chains for pulses | The pulse that competes with a certificate always has new seals |
| Check eight seals at once with IFMA | We estimate 70 µs, but it would be our own field arithmetic |
