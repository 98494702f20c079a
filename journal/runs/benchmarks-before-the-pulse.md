# The benchmarks before the pulse

These tables were on [the benchmarks page](../../docs/benchmarks.md) until [the pulse](../decisions/pulse.md) and [the new intake](../decisions/intake-without-feedback.md) replaced the protocol that they measured. They include the last runs of 40,000 real processes.
*The first version* is the design up to commit f563271, in which hosts enforced only what the log had ordered. Two times in a cell are the median and the worst. *Stolen* is CPU time that the hypervisor took.

## Immunity at 40,000 hosts

**These figures are from older commits, and have not been measured again.** `thirty-bugs` has since [become slower](../bugs/overload-does-not-end.md).

- **Machines:** 60 virtual machines of 8 cores, with an MTU of 1500, so that 83 host processes share each core.
- **Fleet:** 12 datacenters with 80 ms between the farthest two, a committee of 31, and the default configuration.
- **Command,** on each machine: `cordon lab run testing/scenarios/NAME.toml --hosts 40000 --out DIR --machines A,B,... --place N`.
  `testing/bench/scale/summary.py DIR` then prints a row.
- **Commits:** the exact builds were not recorded. Each row's build had the protocol of the commit that it names, and may have differed in other parts.

Times are in ms. "Stolen" is the largest share of one machine's time during an outbreak.

| Scenario | Commit | Outbreaks | Confirmed | Immune | Aim for immunity | Ordered | In every log | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| `no-faults` | 7ee888a | 20 | 60, 133 | 257, 423 | 500: met | 295, 366 | 478, 618 | 55 |
| `storm` | ff872f4 | 20 | 46, 68 | 309, 499 | 600: met | 281, 302 | 549, 708 | 56 |
| `stragglers` | ff872f4 | 20 | 60, 132 | 270, 528 | 600: met | 295, 366 | 498, 562 | 54 |
| `bad-leaders` | 7ee888a | 20 | 122, 336 | 319, 749 | 600: missed | 340, 534 | 532, 804 | 62 |
| `all-at-once` | 7ee888a | 100 | 71, 187 | 350, 950 | 750: missed | 336, **3,545** | 640, **3,804** | 59 |
| `all-at-once` | 20b802a | 100 | 74, 286 | 366, 920 | 750: missed | 304, 506 | 510, 938 | 57 |
| `all-at-once-straddled` | ff872f4 | 20 | 181, 507 | 452, 1,004 | 1,000: missed | 3,692, 4,396 | 4,156, 5,216 | 51 |
| `thirty-bugs` | ff872f4 | 150 | 181, 527 | 549, 1,167 | 1,000: missed | 307, 710 | 669, 1,222 | 34 |
| `thirty-bugs` | ff872f4 | 150 | 213, 582 | 992, 1,928 | 1,000: missed | 357, 836 | 1,157, 1,929 | 48 |
| `thirty-bugs` | 7ee888a | 150 | 198, 461 | 554, 838 | 1,000: met | 325, 695 | 648, 1,056 | 40 |

| Scenario | Faults during each outbreak |
|---|---|
| `no-faults` | None. One host detects the bug. In every scenario, a quarter of the bugs are in a real parser and have large inputs |
| `storm` | 5,000 hosts report within one second, while 10% of the fleet sends 50,000 junk reports a second |
| `stragglers` | 10% of the hosts are killed or cut off, another 20% forward nothing, and 1% of packets are lost |
| `bad-leaders` | 100,000 junk reports are pending, and the ten members who would lead next are traitors |
| `all-at-once` | All three of those together |
| `all-at-once-straddled` | The same, but the traitors *straddle*: they show different real bugs to different members, so that rounds of consensus fail |
| `thirty-bugs` | Thirty bugs arrive within 1.5 s, three of them as storms, while 10% of the hosts are down |

- No run blocked a legitimate request, allowed a variant after immunity, or broke a safety promise.
- **`thirty-bugs` has little slack.** In the outbreak that took 1,928 ms, 99% of the hosts were immune after 750 ms. The last host spent 1,623 ms waiting for a core.
- **The worse runs.** The table has every run of these scenarios on code that we kept. Four [more runs](benchmark-history.md#40000-processes) tried a change of scheduling priority (6340712) that we then removed.
  One of those had a late outbreak, which took 1,150 ms to confirm and 2,054 ms to immunity.
- In `all-at-once` at 7ee888a, 23 outbreaks took over 1 s to be ordered. The cause was [a bug](../decisions/confirm-first.md#the-log-slowed-down-after-sixty-outbreaks), which 20b802a fixes.
- The straddling traitors stop 3 s after each outbreak, and ordering mostly waited until then. When they never stop, ordering took up to 5.9 s on 500 processes, and 7.7 s in the simulator.

## Catching up

**Catching up on 10,000 signatures missed the 5 s promise at 40,000 hosts.** These figures are from an older commit, and [a partial fix](../bugs/crowded-catch-up.md) has not been tried at that size.

- **Machines and fleet:** as [above](#immunity-at-40000-hosts), with 83 hosts to a core.
- **Command,** on each machine: `cordon lab run testing/scenarios/NAME.toml --hosts 40000 --out DIR --machines A,B,... --place N`.
- **Commit:** 32a45b5. Each scenario was run once, with three outbreaks. The lab put the signatures in about 165 blocks.

| Scenario | What happens | Slowest host, ms | Hosts over 5 s | Worst outbreak meanwhile: confirmed, ms | ... and immune, ms | Stolen, % |
|---|---|---|---|---|---|---|
| `datacenter-10000-behind` | A datacenter reconnects, 10,000 signatures and some handovers behind | **6,558** | **1,472 of 3,333** | 54 | 1,460 | 4 |
| `power-cut-full-log` | Every host loses power and restarts with 10,000 signatures | **5,806** | **283 of 40,000** | 111 | **2,357** (9 hosts late) | 10 |

The limit is CPU: each host gets 60 ms of its core in 5 s, of which the lab's polling takes about a quarter. [The journal](../decisions/cumulative-certificates.md) has the profile and the smaller runs.
With a short log the promise held: in `all-at-once`, the slowest of 399,998 returning hosts took 2,850 ms.

### In a fleet that is years old

- **Command:** `testing/bench/aged/measure.py DIR`. Its history has 10,000 signatures, 10,000 rotations and 100,000 hosts that joined and left, and every founder is gone.
- **Commit and machine:** 32a45b5, with 66 hosts and no network delay, on 32 Xeon cores that other work was also using. Each figure is the median of seven, and then the worst.

| | Measured | Promise or aim |
|---|---|---|
| A wiped host is current, ms | 323, 336 | 5,000; the aim of 1,000 is met |
| A new host, from `cordon join` until it is current, ms | 1,586, 1,927 | 5,000; the aim of 1,000 is **missed** |
| A restart's CPU, ms | 53, 78 | The aim of 30 is **missed** |
| Own memory after a restart, and after a wipe, MB | 6.9, and 11.7 | The aim of 10 is met, and **missed** |
| Disk, MB | 17.5 | The aim of 20 is met |

An operator's commands read the whole log: `cordon token create` took 80 s there with an empty cache, and 7.5 s with a full one (one run each).

`cordon lab turnover` replaces each of 200 hosts three times, amid outbreaks, crashes and ten traitors, and then has 500 hosts join at once. Every promise held in both of two runs on the same commit and machine.
The slowest outbreak took 197 ms, the slowest crashed host was ready in 639 ms and the slowest new one in 486 ms, and the 500 joined in 2.8 and 4.3 s.

## The simulator's worst cases

- **Machines:** any. The simulator runs the protocol's code in virtual time, with 31 members and a core for each host.
- **Command:** `cargo run --profile sim -p cordon-sim -- deadlines --first 700017 --seeds 1003`.
- **Commit:** f4ace6c.

Each row ran ten kinds of traitor, with 1,003 fresh seeds for each kind. A cell gives the worst times to confirm, to immunity and to order, in ms.

| Conditions | Traitors who split every round | Traitors who race with rival certificates | The eight other kinds |
|---|---|---|---|
| Calm | 512, 765, 7,668 | 593, 619, 860 | 132, 700, 785 |
| 100 real bugs a second | 507, 1,011, 7,677 | 590, 615, 838 | 515, 971, 1,087 |
| During committee handovers | 495, 825, 7,422 | 468, 648, 676 | 317, 764, 817 |
| Ordering is stopped for 20 s | 478, 931, 22,798 | 634, 883, 21,154 | 113, 759, 21,122 |

**None of the 563,600 detections took over 1 s to confirm or over 2 s to immunity.** The aim of 400 ms for the worst confirmation is missed.
No run made hosts check more than 8.5 certificates a second, or more than 7 without handovers.

## Traitors, lost disks and handovers

**These figures are from the first version.**

- **Machine:** 32 Xeon cores that were busy with other work, at a load of 17 to 53.
- **Fleet:** 300 hosts, or 2,000 in `power-cut`.
- **Command:** `cordon lab run testing/scenarios/NAME.toml --out DIR`.
- **Commit:** 11ca601. Each scenario was run once.

Every promise held in each run. An outbreak is not timed while more than f members are out, and all such outbreaks were confirmed afterwards. Times are in ms.

| Scenario | Outbreaks timed | Confirmed | Immune: worst | Slowest catch-up |
|---|---|---|---|---|
| `handover` | 56 | 84, 152 | 210 |  |
| `partitions` | 13 of 22 | 81, 98 | 140 |  |
| `rotations` | 3 | 75, 90 | 131 | 388 |
| `power-cut` | 21 | 87, 108 | 249 | 601 |
| `traitors/censor` | 39 | 202, 283 | 309 |  |
| `traitors/equivocate` | 39 | 183, 268 | 324 |  |
| `traitors/fake` | 39 | 317, 523 | 565 |  |
| `traitors/fork` | 6 | 88, 135 | 181 | 280 |
| `traitors/mixed` | 39 | 124, 442 | 466 |  |
| `traitors/partial` | 39 | 240, 534 | 577 |  |
| `traitors/silent` | 39 | 147, 274 | 315 |  |
| `traitors/slow` | 39 | 154, 289 | 339 |  |
| `traitors/stall` | 39 | 117, 257 | 280 |  |
| `disks/committee-wiped` | 8 of 9 | 74, 80 | 97 | 361 |
| `disks/corrupt` | 24 | 80, 89 | 131 | 201 |
| `disks/empty` | 24 | 82, 90 | 131 | 195 |
| `disks/kept` | 24 | 80, 90 | 130 | 203 |
| `disks/old` | 24 | 88, 117 | 182 | 206 |
| `disks/unsynced-lost` | 24 | 86, 113 | 164 | 200 |

The first version also ran [further scenarios at 40,000 hosts](benchmark-history.md#40000-hosts), such as a ten-minute storm and datacenters 250 ms apart.
Several of its runs at that size [broke a deadline](benchmark-history.md#the-runs-that-broke).

## Scaling

**These figures are from the first version.**

![Time, packets and CPU per host against the number of hosts](scale.svg)

- **Machines:** one virtual machine of 32 EPYC cores that ran nothing else. The last row used 24 machines of 8 cores.
- **Fleet:** 80 ms between the farthest datacenters. A run has 14 outbreaks, or 7 in the last row.
- **Command:** `testing/bench/scale/measure.py --runs 2`. `testing/bench/scale/plot.py` draws the calmest run of each size.
- **Commit:** bb516cc. The last row's build was not recorded; commit 9d4944d added its figures.

Packets and CPU are what one outbreak adds to an idle fleet. They include the committee's work, which weighs most in a small fleet.

| Hosts | Run | From the certificate to the last host, ms | From the detection to the last host, ms | Packets a host | CPU a host, ms | Stolen, % |
|---|---|---|---|---|---|---|
| 500 | Calmest | 34, 44 | 115, 127 | 24.0 | 2.6 | 2 |
| 1,000 | Calmest | 51, 66 | 133, 145 | 17.1 | 1.8 | 4 |
| 2,000 | Calmest | 85, 88 | 165, 173 | 14.2 | 1.5 | 2 |
| | Worse | 88, 103 | 171, 184 | 14.2 | 1.6 | 5 |
| 5,000 | Calmest | 167, 183 | 248, 262 | 12.6 | 1.3 | 1 |
| | Worse | 190, 240 | 274, 322 | 10.9 | 1.5 | 8 |
| | Worse | 245, 937 | 334, 1,622 | 16.2 | 2.3 | 2 |
| 10,000 | Calmest | 323, 447 | 401, 525 | 10.1 | 1.4 | 2 |
| | Worse | 464, 815 | 545, 900 | 12.3 | 1.5 | 26 |
| | Worse | 861, **10,848** | 960, **11,430** | 27.1 | 2.8 | 111 |
| 40,000 | Calmest | 320, 354 | 401, 446 | 10.6 | 0.9 | 25, on the worst machine |

A host's work does not grow with the fleet. The time grows because more hosts share the same 32 cores. The calmest runs of 5,000 and 10,000 hosts were made on a second machine.

**The worst run of 10,000 hosts broke the lab's `deadline` and `explicit_busy` checks**, while the hypervisor took more time than the cores worked. Its record was not kept, so we do not know
how `explicit_busy` broke. The 1,622 ms at 5,000 hosts is unexplained. Neither recurred in three later runs of each size.

The dashed lines come from a simulation of gossip alone, with a core for each host (`cargo run --release -p cordon-gossip --example spread -- 1000000`). There a certificate reaches the last of
a million hosts in 11 ms at the median and 17 ms at worst. [Its assumptions](benchmark-history.md#from-500-hosts-to-a-million) have not been checked against real hosts with a core each.

## Against the floor and other systems

**The floor** is the fastest delivery that the machine allows. It sends each host one plain datagram down a perfect tree, checks the certificate, and survives no fault.

- **Machine:** one virtual machine of 32 EPYC cores that ran nothing else, with 2 to 3% stolen.
- **Fleet:** 2,000 processes, with no network delay added.
- **Command:** `testing/bench/peers/compare.py`. It runs the systems in turn, three times.
- **Commit:** 378b745, with a switch for two experiments that was turned off.

**The rows marked † were measured during the first version, on another machine of the same kind**, where the floor's medians were 49, 43 and 47 ms. Commit 880a06d added them. Times are in ms.

| What is timed | System | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Delivery to the last host | The floor | 51, 55 | 52, 64 | 48, 52 |
| | **Cordon** | 90, 101 | 89, 96 | 83, 86 |
| | gossipsub | 71, 110 | 72, 95 | 68, 95 |
| | Serf † | 207, 314 | 192, 300 | 214, 354 |
| Delivery with 10% of hosts dead | **Cordon** | 78, 82 | 76, 83 | 75, 80 |
| | gossipsub | 65, 76 | 67, 76 | 65, 74 |
| | Serf † | 3,323, never | 1,082, 3,994 | 2,251, 5,360 |
| A certificate from 31 members | **Cordon** | 14, 16 | 12, 16 | 12, 16 |
| | CometBFT † | 73, 101 | 73, 97 | 72, 91 |
| The same with ten dead leaders | **Cordon** | 14, 17 | 17, 18 | 14, 15 |
| | CometBFT † | 1,820, 1,833 | 1,816, 1,910 | 1,834, 1,835 |

**Cordon's delivery takes 1.7 to 1.8 times the floor, which misses the aim of 1.5, and is slower than gossipsub at the median.** With 62 hosts to a core the limit is CPU.
[Two attempts](confirm-first-measured.md#delivery) made it no faster. The systems do not do the same work:

- **Cordon** encrypts every packet and checks 21 seals at every host. Its certificate is timed from the detection, so it includes the replays and the writes to disk.
  That certificate only confirms a signature, which is an easier task than CometBFT's ordering. Cordon orders it about 200 ms later, by design.
- **gossipsub** (rust-libp2p 0.57, TCP and Noise, a mesh of 8) spends 350 µs of CPU in place of the certificate check, and its 31 publishers all start at once. It keeps 14 connections a host,
  so it learns of a killed process immediately, which it would not if a machine died.
- **Serf** (0.11, tuned to 50 ms rounds and a fan-out of 6) carries 300 bytes from one origin and checks nothing. It also tracks membership, and 200 deaths kept 24 to 30 cores busy.
  "Never" means that a host still lacked an event 15 s after the last was sent.
- **CometBFT** (0.40, timeouts tuned down to 100 ms, 12 peers each) is timed from a transaction's submission to its commit at the same node. It is a general engine, with a mempool and an application.

### Against the first version

The same kind of machine ran `cordon lab run testing/scenarios/bench.toml --hosts 500`, with 80 ms between the farthest datacenters. The two commits ran in turn, three times.
A cell gives the worst of 20 outbreaks in each of the three runs, in ms.

| Commit | Confirmed | Immune | In every log |
|---|---|---|---|
| f563271, the first version | 84, 85, 86 | 117, 131, 122 | 117, 131, 122 |
| 378b745, the present design | 53, 54, 53 | **87, 92, 87** | 321, 332, 322 |

The time to immunity is 28% lower, which meets the aim of 25%. In exchange the log is 200 ms later, and the fleet uses about 50% more CPU at one outbreak a second.

## An idle agent

The first two rows are **from the first version**.

| What is measured | Result | Aim | Commit, machines and command |
|---|---|---|---|
| An idle host in a fleet of 40,000 | 0.91 to 0.96 MB of private memory, and 0.039 to 0.050% of a core, which includes wake-ups for the lab's network delay. A committee member peaked at 37 MB under load | 0.03% of a core: **missed** | d27a3cc; 24 machines of 8 EPYC cores; `cordon lab run`, as above |
| Private memory with 10,000 signatures, after ten idle seconds | 3.6 MB at the median and 3.8 MB at most (60 hosts, 10,000 blocks or more). 2.4 MB and 6.1 MB (200 hosts, 100 blocks or more) | 10 MB: met | Not recorded, and added by 880a06d; one run each on a busy Xeon; `testing/bench/scale/memory.py` |
| A host in an old fleet: 10,000 signatures in 250 blocks, 10,000 rotations, and 100,000 hosts that have come and gone | 6.9 MB of private memory after a restart, and 9.0 MB after losing its disk. 17.5 MB of disk, and about 20 MB just before pruning. A restart takes 66 ms of CPU at the median, and 127 ms in the worst of two series | 10 MB and 20 MB of disk: met. 30 ms: **missed** | Not recorded, and added by 629ba27; 8 of 32 EPYC cores on a busy machine; `testing/bench/aged/measure.py` |
| The same, with each signature in its own block and term | 10.0 MB and 17.7 MB of memory, 49 MB of disk, and 132 ms of CPU | **Missed** | The same |

## Against a worm

**These figures are from the first version**, in which immunity took 458 to 724 ms in these runs.

![Hosts infected over time](worm.svg)

- **Machines:** 24 virtual machines of 8 EPYC cores, with 40,000 hosts.
- **Command:** `cordon lab run` on each scenario in `testing/scenarios/worms/`, once. `testing/bench/worm/plot.py` draws the chart.
- **Commit:** the build was not recorded; commit 12709f9 added the figures.

**Against a worm that doubles every 8 s, only the first detection matters.** If a share d of the hosts can detect it, the worm takes about 1/d hosts before it meets one of them. Chance plays a large part:
it took 22 hosts when 0.1% could detect it (the mean is 1,010), and 363 when 1% could (the mean is 110). By calculation, another half second to immunity would add about 4%.

**To win, a worm must double in under about 15 ms.** The lab's fastest worm was set to 10 ms, achieved 15 ms, and took 28% of the fleet. One that doubled in 25 ms took 15%, and one that
doubled in 52 ms took 5%. We could not make a worm fast enough to take half.
