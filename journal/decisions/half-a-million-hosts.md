# Half a million hosts

The aim was 500,000 hosts in 48 sites, with 340 ms for the longest round trip, 1% loss, 5% of the hosts down and 10,000 signatures.
Outbreaks needed no change. A start, the roster and the operator's surveys did. [The benchmarks](../../docs/benchmarks.md#simulated-hosts) have the results.
All wall times here are from eight cores of a machine that ran three to eight threads on each.

## Simulating them

`cordon-sim fleet` took 58 s of CPU and 56 kB a host for 40,000 hosts and an empty log. A table of 10,000 signatures would add 240 kB a host, and a disk twice that.

| Option | Outcome |
|---|---|
| One thread, made faster | No function had over 12% of the profile. Most of the time is cache misses |
| A thread for each site | Reasoned: a flood crosses a site in a few ms, and reaches the sites over 170 ms, so one or two are busy at a time |
| **Diskless hosts that share the log's tables, in 32 interleaved shards and windows of 250 µs** | 28 kB a host, and 8 s for an idle second of 500,000 |

One host in 1,000 is eligible, and runs in full under the checker, on a core of its own. The rest are checked only for what they enforce and log.

The model flatters the fleet in these ways. Sites stand in a line, so the mean round trip is a third of the longest, and on a globe it is about half.
A replay takes 3 ms and a sync up to 4. Loss is of whole messages. A member is charged for datagrams, link keys and certificates, but not for single seals, and only a build takes time on the wire.

## A fleet-wide start

A member that has just started derives a key for each host that it hears, so the committee can answer about 250,000 hosts a second. Two things needed far more (reasoned, since the old code never ran at this size):

- A member gathered one freshness certificate at a time, for 256 callers. At 200 ms a round, and two members asked by each host, that is 25 s. Full rounds now overlap.
- Each host then polled members for their clocks until 11 had answered, which is about 16 polls at this distance, or 32 s of every member's core. Its lease would have ended after 5 s.
  Attestations now carry the clock. A host whose bound is loose but usable waits for its turn to tighten it.

A restart is now bound by the members' cores. Relays that gather nonces in each site would lift that, at the price of a second level of hashes and one more party that can stall a start. They were not built.
A member also caches 2^20 link keys in place of 2^16, as the simulator assumes.

Later trials did not bring a restart clearly under 5 s, and none was kept. Each ran once, with a sixteenth of the hosts, and a sixteenth of a member's buffer and speed. The simulator charges a member for a key when it
replies, but a real one pays when it reads, so the second column charges 50 µs then.

| Milliseconds | As simulated | Keys paid for on reading |
|---|---|---|
| Unchanged, which is 6,610 at full size | 6,830 | 6,020 |
| A member serves its newest callers first (the branch `newest-caller-first`) | 4,790 | 5,770 |
| That, and a first call to one member in place of two | | 5,750 |
| That, and rounds twice as often, whose seals the model does not charge | | 5,520 |
| All three. Four calls then no longer reach f+1 members | | 4,940 |

So most of the first gain came from the model. Members drop most of each wave of calls, and a host calls only about once a second.

The new timing made the simulator's seed 23,000,000,104 fail. The members' clocks had gained 2 s while a host was cut off, and a correct peer then gave it a pulse that it had held for as long, which looked new.
A host now passes on no pulse that it has held for two slots. A liar still could, but such clocks are beyond the 100 ppm that the lease allows. The checker makes no such allowance, so other seeds may fail in the same way.

## The roster

With names it is 70 MB. The agent kept all of that in a memfd, and each name as a string besides.

| Option | Memory |
|---|---|
| Tighter records | Three keys of 32 bytes are 48 MB by themselves, and the program is 24 |
| Read and check a chunk at a time | Reasoned: every lookup could then fail, inside code that must be deterministic |
| **Map the cache's copy from the disk, if it is over 16 MB** | None that the kernel cannot take back |

The price was that a read error could kill an agent of such a fleet, so it [then used `pread`](../bugs/large-roster-on-disk.md). That let a hung disk stop the engine, so [every roster now stays in memory](../bugs/lift-on-a-hung-disk.md), at 70 MB for 500,000 hosts.
Names are read in place, a draw reads a table of two bytes a host, and a beacon or a join no longer makes a pass over the fleet.

**Hosts that join later are still in memory, and in every checkpoint.** `cargo run --release -p cordon-sim --example turnover` replaces 1% of the fleet a day:

| Hosts | Day | A join and a departure, µs | A draw, ms | Hashing a checkpoint, ms | MB beyond the roster |
|---|---|---|---|---|---|
| 5,000 | 100 | 4 | 0.2 | 1.4 | 1 |
| 500,000 | 1 | 32 | 7 | 0.7 | 12 |
| | 10 | 11 | 9 | 15 | 22 |
| | 30 | 20 | 9 | 54 | 50 |
| | 100 | 40 | 12 | 259 | 147 |

So an agent passes 50 MB after about eleven days of that. The cure is a state that is read in place and hashed in parts, which is a new format for checkpoints.

## Surveys

`status` derives a key for each host. It did so on one thread, for two surveys in a row, and then made a pass over the fleet for each site.

| Option | Outcome |
|---|---|
| Hosts sum up their subtrees | A liar could report 15 or 255 dead hosts as healthy |
| Keep the derived keys on the disk | Reasoned: saves about two thirds of the CPU, and leaves 500,000 secrets in the cache |
| **A thread and a socket for each core, and both questions at once** | Each host still speaks only for itself, and a member answers three small questions |

`status` still takes 11.6 s on about four free cores, of which half of the CPU is key derivation and about 3 s is waits and serial work. Counting the pause between bursts from a burst's start made it
34 s, because the stand-ins fell behind and then overflowed the lanes' sockets. The search for hosts of another version derived the operator's public key for each silent host, which took 1 s of 500,000's survey, and now does so once.

### A second look

These runs had three cores, which the stand-ins shared. The JSON was byte for byte the same before and after. Each step includes those above it.

| `status --json` | Seconds of CPU | Wall, s |
|---|---|---|
| aa2868e5. An earlier run had 33 s of CPU, with 27 for `host list` and 41 for the dashboard | 29.5 | 19.6 |
| One datagram asks for a host's health and its census, and the keys are derived ahead and saved | 28.7 | 18.0 |
| The keys are read from the cache | 9.5, 8.9 | 9.5, 9.1 |
| Tables by id in place of trees, the search for other versions on a thread, no wait after a long pass, and no freeing at the exit. These were not timed apart | 8.4, 8.3 | 7.0, 6.8 |
| The same in the benchmark, with and without the cache | 9.0 and 26.7 | 8.1 and 14.9 |

We had rejected the cache for its secrets. But it can be encrypted under the operator's own key, from which they all follow anyway.
We expected the single datagram to save 7 s. The kernel's share fell by 3.4 s, and the program's own rose by 2.6 s in that run, which we did not explain.
A host that is silent in the first pass is asked each question by itself, since a busy one drops a census first.

What remains is 5.5 s in the kernel, which on the loopback device includes delivering each question and waking a stand-in. While the first pass ran, `status` got 1.2 of the three cores.
Its waits for the silent hosts take over a second on any machine. A first run needs 15 s more for X25519, so it cannot take under 5 s on four cores. Eight ladders at once in AVX-512 might, but that would be cryptography of our own.

`cordon join` fetched the roster one chunk of 32 kB at a time, which is 2,150 round trips, and so past its timeout from 56 ms away. It now uses [the fetcher](one-fetcher.md).
