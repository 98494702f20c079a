# The benchmarks before the final figures of 0.4.0

This is [the benchmarks page](../../docs/benchmarks.md) as it stood at ecf1c936, when it still mixed several commits. The first three sections are of unfinished versions of 0.4.0. The rest were measured before 0.3.0, at the commits that they name, and [0.3.0 was slower than those](cost-of-0.3.0.md). Worms were measured only [on an earlier protocol](benchmarks-before-the-pulse.md).

An **outbreak** is one new bug, and its times start when the attack is sent to a real server, or else when the first correct host is handed the exploit. It is **confirmed** when a certificate first exists, and the fleet is **immune** when the last healthy host enforces the signature.
The promises are 1 s to confirm, 2 s to immunity, and 5 s to catch up. An **aim** is a stricter target that we set ourselves.

## From a real attack to every armed server

`testing/scenarios/real-servers.toml` attacks nginx over TLS, Redis and OpenSSL with 17 planted bugs, among 40,000 hosts and about 2,360 real servers. It ran once at 6f687905, with seed 3, on 144 virtual machines of 8 cores, [as the lab's page describes](../../docs/lab.md#real-servers). Outbreaks begin once the fleet's sandboxes have started.

| Milliseconds | Median outbreak | Worst | Limit | Aim |
|---|---|---|---|---|
| Evidence is ready | 116 | 1,073 | 19 |  |
| The first host enforces | 213 | 1,413 | 97 |  |
| 90% of the hosts | 290 | 1,499 | 116 | 400: **missed by four outbreaks** |
| Every host and server | 896 | 2,767 | 122 | 1,000: **missed by eight** |

**One outbreak was confirmed late, and reached the last host late.** No legitimate request was blocked, of 438,649. Of 14,862 attacks on armed servers, a quarter ran on after their fault was made harmless. **Variants of one bug ended 334 Redis servers,** and [the fix](../bugs/stopped-attack-ends-worker.md) has run only with 400 hosts, where it lost none. The journal has [every phase](real-path-with-ready-rewinders.md), and [how the limit is counted, with 0.3.0's figures](real-path-at-forty-thousand.md).

With eight hosts on eight idle EPYC cores, each example's slowest bug took these times, over three runs at 92284279. The command is `examples/run trial NAME WORK --seed 4409 --variants 7 --legitimate 5 --sites 10`, and the aim is 300 ms.

| OpenSSL | memcached | nginx over TLS | Redis |
|---|---|---|---|
| **436 to 507** | 237 to 294 | 245 to 292 | 174 to 201 |

That commit could [end a threaded server's replay early](../decisions/search-on-one-core.md), which may flatter memcached and Redis. [The examples](../../examples/README.md) have other servers' times, from a loaded machine.

## One bug and thirty among 2,000 hosts

Each ran three times on 32 idle EPYC cores. One bug is `testing/bench/load/host_cost.py --hosts 2000`, at 6f687905. Thirty are `cordon lab run testing/scenarios/thirty-bugs.toml --hosts 2000`, on the earlier change that [enforces on the voucher](../decisions/enforcing-on-the-voucher.md).

| | Measured | Aim |
|---|---|---|
| One bug: the first host, ms | 59 to 61 | 70 |
| ... the last host | 144 to 149 | 135: **missed** |
| ... a host's processor time, ms, and its datagrams | 1.6 to 1.8, and 4.1 to 4.4 | 0.5 and 3: **missed** |
| An idle host, % of a core | 0.032 | 0.03: **missed** |
| Thirty bugs: the last host in the median outbreak, ms | 456 to 568 | |
| ... in the worst | 1,002 to 1,589 | 600: **missed** |

With thirty bugs, two confirmations of 450 were late, and every run missed the log's deadline, 2 to 19 times.

## Crowded machines

The first three ran at 816a1960 on 60 virtual machines of 8 cores, and the last at 071e6657 on 250 and then 226. The slowest machines lost 30 to 70% of their time to hypervisors. A cell has the median and the worst outbreak of each run. [The journal](half-a-million-real-hosts.md) has the method and every phase.

| Milliseconds | 90% of the hosts | The last host | Aim for the worst |
|---|---|---|---|
| 40,000 hosts, `scale` | 183, 199 | 462, 536 | 300: **missed** |
| 40,000 hosts, `thirty-bugs` | 599, 2,293; 732, 2,532 | **3,070, 4,417; 5,087, 9,435** | 900: **missed** |
| 160,000 hosts, `crowded` | 440, 513; 411, 461 | **15,355, 20,958; 7,883, 13,552** | 1,000: **missed** |
| 500,000 hosts, `worldwide` | 519, 589; 507, 563 | **27,964, never; 40,289, never** | 1,000: **missed** |

The last hosts are on a few machines that have more work than time, where calls also went unanswered. From 160,000 the lab shares its program's pages, which saves hosts about 28% of their processor time.

## 40,000 real hosts

Each scenario ran once, on 60 virtual machines of 8 cores with an MTU of 1500: `cordon lab run testing/scenarios/NAME.toml --hosts 40000 --out DIR --machines A,B,... --place N`.
The first three ran at 5b74b12e, the third [without c4a691a2](../decisions/full-cores.md#the-higher-priority-was-undone). Hypervisors took up to 63% of a machine's time, and [such machines have the last hosts](forty-thousand-native.md).
The last two ran at 278bbc88 and lost up to 33%. They ran as root, which lets members use the real-time class, and **the package's unit forbids that**. Two times are the median and the worst.

| Milliseconds | Confirmed | Immune | Caught up | Aim |
|---|---|---|---|---|
| `no-faults` | 108, 150 | 673, 885 | | 350: **missed** |
| `storm` | 123, 172 | 821, 1,436 | | |
| `all-at-once` | 278, 687 | 970, **5,609**: 12 of 100 late | **5 of 399,887 late** | 700: **missed** |
| `thirty-bugs` | 266, **1,246** | 760, **2,085**: 2 of 150 late | 1,052 | 900: **missed** |
| `power-cut-full-log` | 446, 774 | **2,874, 4,298**: 2 of 3 late | **5,719** | 2,500: **missed** |

In `all-at-once`, one host was still behind at the end. The lab makes the faults of those scenarios inside its relays and agents.
**The one run with real faults was late too.** At 044898fd, `outside-storm` cut off ten machines, cut the power of two, destroyed one and split the fleet. Three of 30 outbreaks were late, the worst at 3,984 ms, and one entry was never seen on 231 hosts, [probably because the lab could no longer ask them](../bugs/entry-unseen-on-a-destroyed-machine.md).

## 2,000 hosts on one machine

`testing/bench/load/measure.py` ran each commit three times, in turn, on 32 idle EPYC cores, with 31 members and 80 ms between the farthest datacenters. A cell has the range. CPU times leave out native sandboxes.

| | 388460d0 | 26d46591 | Aim |
|---|---|---|---|
| **Thirty bugs in 1.5 s**, three of them storms, with 10% of hosts down | | | |
| Confirmed, worst outbreak, ms | 952 to 1,936 | 958 to **1,193** | |
| Immune, median outbreak, ms | 391 to 445 | 446 to 596 | |
| Immune, worst outbreak, ms | 1,346 to 2,768 | 1,321 to 1,618 | 900: **missed** |
| CPU of the agents, s | 451 to 513 | 262 to 266 | Half: **missed** |
| Datagrams, millions | 4.2 to 4.6 | 1.8 to 1.9 | |
| **A lone signature** | | | |
| Confirmed, worst outbreak, ms | 51 to 54 | 100 to 104 | |
| Immune, worst outbreak, ms | 144 to 148 | 183 to 192 | |
| CPU of a host, ms | 3.2 to 3.3 | 2.2 to 2.4 | 0.9: **missed** |
| Datagrams for each host | 36 | 12.3 to 13.8 | 12: **missed** |
| **An idle second** | | | |
| CPU of a host, % of a core | 0.077 to 0.083 | 0.091 to 0.093 | 0.1 |
| CPU of a member, % of a core | 3.9 to 4.0 | 1.6 to 1.8 | |
| Datagrams for each host | 12.6 | 4.2 to 4.5 | |

**Every run of thirty bugs missed a deadline.** At 26d46591 each run missed the log's, 8 to 15 times, and one also missed that for confirmation. No other promise broke.
At 26d46591 a lone signature was slower than at 388460d0, because confirmation took [one more trip](../decisions/abstention.md). [The journal](../decisions/full-cores.md) has a profile.

**At 16 times its capacity, a fleet on shared cores can lose a third of its speed.** On four cores of an idle machine, 200 hosts confirm 15 or 16 bugs a second, and 15, 10 and 10 when offered 250 (`testing/bench/load/goodput.py 20 35 250`, three runs at a69de380). The aim is 90%.

From certificate to last host, the median is 79 ms, against gossipsub's 97 and a floor of 46. That is one run of `testing/bench/peers/compare.py`, shortly before 7d205cb5.

## Simulated hosts

The simulator runs the protocol's code in virtual time, with a core for each host. At 40,000 hosts, with ten traitors and up to 99% of the rest silent,
[no run](forty-thousand-simulated.md) of `cargo run --release -p cordon-sim -- fleet` was late to confirm, to enforce or to catch up. The log was late when traitors split its rounds one at a time.

Its `globe` has **500,000 hosts** in 48 sites up to 340 ms apart, with 1% loss, 5% down and 10,000 signatures. [The model](../decisions/half-a-million-hosts.md) leaves some costs out.

| Until the last healthy host, ms (and light's three trips) | `--seed 7001` at f6e7cf17 | `--ring --seed 7002` at 93eea21d | Aim |
|---|---|---|---|
| One bug and one detector, worst of three | 292 (239) | 379 (276) | 1,000 |
| 32 bugs in a second | 550 (225) | 729 (220) | 2,000 |
| Ten traitors, junk and 30% bad relays | 528 (340) | | 2,000 |
| One bug, 2 s after either | 312 (239) | 386 (276) | 1,000 |
| Half of the hosts fall silent, the most that is promised | 1,061 (239) | | 2,000 |
| Eight sites that were cut off catch up on eight bugs | 140 | | 5,000 |

At a0eacfed, `--trials restart` took **6,610 ms, which misses** the aim of 5,000. With `--hosts 2000`, a `build` of 50 MB reached all in 18 s, and 10,000 more could `join` in 81 s.

## Commands at 500,000 hosts

`testing/bench/large/measure.py` runs nine agents, and stand-ins for the rest. This is one run, just after 9c3c3391, on three cores that the stand-ins share.

| Seconds | `roster create` | `audit`, empty log | A first `status` | A later one | `host list` | `dashboard` |
|---|---|---|---|---|---|---|
| CPU | 8.1 | 0.1 | 27 | 9.0 | 7.0 | |
| Wall | 8.1 | 0.1 | 15 | **8.1, which misses** the aim of 5 | 6.0 | 13 |

The first survey derives a key for each host, and keeps them in the operator's `cache`, which takes 32 MB. An idle agent has 26 MB, or 39 MB after a first join, and that `join` takes 1.2 s of CPU.

## A protected server

Each setup runs in turn on one core, for 64 clients whose sites and keys are busy by Zipf's law. Every reply is checked. The 32 signatures are the server's five planted bugs
and 27 drawn names, of which four are on allocations that nearly every request makes. A speed is a share of the plain build's, and a range covers the medians of three runs.

- **Machine:** 32 idle EPYC cores, at commit a2957060.
- **Command:** `testing/bench/servers/build && target/release/cordon-server-bench --rounds 3 --seconds 1 --seed 401`

| | nginx: speed | p99, ms | MB | Redis: speed | p99, ms | MB | Target speeds |
|---|---|---|---|---|---|---|---|
| Plain | 35,000–44,000/s | 3.8–6.0 | 30 | 93,000–97,000/s | 1.4–1.7 | 27 | |
| No signature | **0.93**–0.96 | 5.1–6.5 | 45 | **0.93**–0.99 | 1.4–2.0 | 32 | 0.95 |
| 32 signatures | **0.57–0.59** | 6.6–7.9 | 66 | **0.71–0.75** | 2.1–2.5 | **65.4** | 0.60, 0.80 |
| 32 signatures, no hook | As above | | | 0.74–0.77 | 2.0–2.7 | 65 | 0.40, 0.65 |
| Detector | 0.32–0.34 | 10.3–12.0 | **83** | 0.56–0.61 | 3.3–5.2 | 64 | |
| AddressSanitizer | 0.33–0.37 | 9.6–10.4 | 435 | 0.70–0.75 | 2.1–2.8 | 109 | |

Bold figures miss their targets. The target for memory is 1.25 times the plain build's plus 32 MB, which is 70 MB and 65.2 MB. An armed Redis is still growing in such short runs, and reached 69 MB with other signatures.

| Milliseconds | nginx | Redis | Target |
|---|---|---|---|
| From sending a dormant server 32 signatures to its first checked reply: median, worst | 1.8, 2.6 | 3.0, 4.3 | 5 |
| Warm replay, p99 | 8.6–9.6 | 9.3–10.2 | 15 |

## An upgrade with 10,000 signatures

This is one run of `testing/bench/upgrade/measure.py --every 1`, just after 9c3c3391, with 12 hosts on three cores and their data in memory. It left out the upgrade in which no bug moves, [which delays nothing](../decisions/several-builds.md#on-release-builds).

| | The upgrade, s | Until another host blocks an outbreak: median and worst, ms |
|---|---|---|
| No upgrade | | 31, 44 |
| Every bug moves | 187 | 58, **168**: the aim of no delay is missed |
| Afterwards, with both builds | | 52, 81 |

## Accuracy

[The examples](../../examples/README.md#the-trials) have the results on six real servers. [The journal](native-harnesses.md) has those on parsers with a harness, and the cost of `check`.
