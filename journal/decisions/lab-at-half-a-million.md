# The lab at half a million hosts

A large run goes on without its slowest machines, and counts their hosts as late. The lab's own samples and probes no longer grow with a machine's crowding or lateness.
The backlog of `power-cut-full-log` is still made by the real committee.

## The problem

A run on 240 machines can be afforded about once. At 160,000 hosts one machine never finished, and the table said only "never". So we read the lab's path for what would fail at full size.

| Finding | Now |
|---|---|
| A machine that never joined failed the run after ten minutes. One that was slow to be ready, or to read its hosts, held up all others without limit | The last tenth get as long again as the rest took, and at least 30 s |
| The hosts of a machine that failed were excused | They are late. `time.md` gives the last host with and without such machines, and without those that lost a third of their time |
| A host that did not answer at the end had no time | The table takes one from its shared memory. The checker does not |
| `result.json` described every late host, which could be hundreds of megabytes | It describes fifty, and counts the rest by machine |
| Hosts were asked whether they were ready one at a time | Sixteen at a time |
| Outbreaks began while sandboxes were starting | The lab waits for `warming` to end. **So figures from before this are of colder fleets** |
| A machine's lab used 6.6 s of a core in 15 s at the highest priority, probably on reading `/proc` | Such samples take a fiftieth of the time |
| Each machine rounded its share of the probes up, so 240 hosts were probed every 20 ms in place of 8, and for longer if they were late | Eight are, and one on each other machine once it enforces |
| At the end, pings queue behind 350 MB of history, which would break links and spoil the clocks | Place 0 answers each batch, and a poor sample does not replace a good one. This is reasoned, and was not seen |

We tried 20 instances on one machine, of which one never started and one had its hosts frozen. The table came 41 s after the scenario began, and named both.

At 160,000 hosts on 60 machines, two starts then took 54 and 38 s, against 76 s on an earlier cluster. That includes fewer warm sandboxes and the wait for them, and the changes were not timed apart.

## What needed no change

These were measured on four cores, with a roster of 500,000.

| Step | Cost |
|---|---|
| Deriving the keys, and the rest of a machine's preparation | 39 s of processor time, so about 5 s on eight cores. Passing keys round would put 14 GB through place 0 |
| One host's start | About 24 ms, and 1.3 MB of its own |
| Checking a history of that size, made by copying a small one | 10 s and 1.4 GB. The history has 350 MB, and no other file over 50 kB |

## Thirty bugs on a slow core

`thirty-bugs` ran with three bursts, 332 hosts and 7 members on four cores of a busy machine. A quarter of the hosts shared one core, which lost half of its time. The two programs ran in turn.
The new one has all of that day's changes up to the probes, also those to the protocol and to the engine's priority. The change to the probes does nothing on one machine.

| | 10f9e236 | New |
|---|---|---|
| Last host in the median outbreak, s | 13.9, 24.5 | 2.5, 6.7 |
| ... in the worst | 18.0, 33.0 | 6.1, 10.3 |
| Breaches of `explicit_busy` | 175, 238 | 34, 107 |
| The slowest return, s | 22.0, never | 8.8, never |
| Cores that the lab itself used | 0.69, 0.64 | 0.64, 0.61 |

**It still collapses.** The lab takes 15% of these cores, since it sends every probe and every detection of a storm from this one machine. We did not profile that.

## The backlog

Its 260 s were measured before its waves overlapped. With ten entries in each of the 96 waves, so that no core is short, it now takes about 43 s and makes 96 blocks. That is the committee's gap of 450 ms between blocks.
10,000 entries in that time need 230 a second. A member's engine used about 0.4 ms for each, in a committee of four. So we expect 45 to 60 s at 40,000 hosts, but **have not measured it there**. 332 hosts on four cores took 335 s.

A log that the lab writes for the members would take seconds. It was rejected as gentler: a real member saves each candidate about three times, and reading that is the slowest part of the return.

## A test that failed once

`a_machine_that_goes_on_to_its_next_run_waits_for_place_0` failed once under load, and its output was not kept. It passed 18 runs beside busy loops, and so did 18 runs on one machine that followed each other at once. **The cause is not proved.**
Reading found two ways to fail, and both are closed, with no test of their own.

- A killed host's child, which had not yet executed its sandbox, has the host's arguments and port. The next run would refuse to start. A run now ends those too.
- A machine whose first connection broke before its clock was set took the events in between for ones that it had missed in a power cut, and might never say that it was ready.
