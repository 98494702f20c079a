# Warm sandboxes

A host keeps a sandbox running only for a service that it uses, or of which it is one of about 128 warm witnesses in its datacenter, and within one budget of memory, process ids and descriptors. Sandboxes are started one or two at a time, at a low priority, and a replay that waits for one lends it its own. A start no longer hashes the build, which a background check does each hour.

## The problem

0.3.0 had four rules. Members and detectors kept every sandbox, any host kept one that took over 200 ms to start, a small harness stayed for 300 s, and the rest for 10 s. A stress test and a profile found three faults.

- Nothing bounded the sum. Fifty builds took 3.8 GB on every host, and a member with 200 builds ran out of 2,048 descriptors.
- All of them started at once, at the engine's priority. A member's restart took a server beside it from 115,000 requests a second to 5.
- Most witnesses were cold, and each cold start hashed its whole build. On full cores a witness's median start took 211 ms, and 23 without that and two smaller costs.

## The options

| For the hash | Verdict |
|---|---|
| Drop it | No. Flipped bits once made an audit fail |
| Skip it if any agent has hashed the copy lately | Not enough by itself. It gains only where hosts share a cache, as the lab's do |
| Remember the check in the agent | A restart would hash every build again |
| **Note the files' inodes and times of change beside the copy, and hash in the background** | Chosen. A start still sees every write by a program. A disk's own damage is seen within an hour, and now also under a sandbox that keeps running |

| For the budget | Verdict |
|---|---|
| Memory only | A lab of 2,000 hosts runs out of process ids first, and a member with the manual's limit out of descriptors |
| Read the machine's free process ids at each start | Hosts that start together all see room. The lab divides 8,192 among a machine's hosts instead |
| A hard limit | A fleet's only server would be cold if it were larger than the budget. So the last one may overdraw |

A sandbox without room for its program keeps its namespaces if it can, since the kernel makes those under locks that the whole machine shares. For the same reason they are made at the agent's starting niceness, and only the program's start-up runs 10 lower. An agent that may not raise its priority again lowers nothing.

The copy of the tallies that survives a kill was for a while written 300 ms after each change, to keep it out of an outbreak, and a kill lost those counts. It is written at once again. Only a detection's count waits, until the detection has its answer, since that is when the fleet no longer waits for this host. A mapped file would lose nothing at all, but a full or hung disk could then stop the engine.

## Measured

All on a machine that other work kept overloaded, so only large differences count. The new code was a debug build.

| | 0.3.0 | Now |
|---|---|---|
| What a server kept of its speed in the 3 s after its agent's restart, with 12 builds of 0.5 s in one scheduling group: an ordinary host, a member | 18%, 13% | 86%, over 100% |
| The same with 30 builds | 4%, under 1%, in the stress test | Over 100% for both, which is noise |
| An outbreak at a detector that has just restarted, among 12 builds of 0.5 s | 2.2 s | 2.8 s and 0.7 s |
| Outbreaks with no signature after 3 s, of 20, where members have 200 builds and 2,048 descriptors | 10, in the stress test | None. The members used 1,340 |

The gains of the hash and of the tallies were not timed by themselves. A test shows that a start reads under 1 MB.

In separate groups niceness does nothing, and the server kept only 48% and 37%. So on a machine of under ten cores that has more work than cores, each start in the background is now followed by a rest, which holds the starts to a tenth of the machine. A detector's own are exempt. Its gain is reasoned: in three more runs the machine's other work changed the server's speed more than either version did.

## The demo on a machine with stolen time

On 32 idle cores, d7b9108c and 694dc24a each ran the demo three times in turn, and kept every promise. They confirmed in 120 to 125 ms and 157 to 247, and were immune in 295 to 348 and 278 to 382. So the trouble comes with load.

`cordon demo` was unsteady with 2,000 hosts on one machine whose hypervisor took up to 30% of its time. In the worst run, 140 replay threads were waiting in `mkdir`, and three calls got no answer in 10 s.
Every use of the code cache made its folder again, which locks the parent even if the folder exists, and the lab's hosts share that folder. It is now made only if it is missing. We did not confirm that this was the call in which they waited, and these runs are too few to show a gain.

| Program | Stolen up to the 90%, % | Last host, ms | Cores busy | Broken |
|---|---|---|---|---|
| Before | Not known | Not finished: the start took 133 s, for an unknown reason | | |
| Before | 30 | 1,125 | 16.4 | `log_deadline`, `explicit_busy` |
| 0.3.0 | Not known | 501 | 5.7 | None |
| Before, beside a compiler and a profiler | 21 | 1,077 | 9.4 | `log_deadline` |
| Before, beside a compiler | 18 | 647 | 5.0 | None |
| After | 18 | 492 | 7.6 | `log_deadline` |
| After | 0 | 216 | 2.8 | None |

On a quiet machine, three runs each of 0.3.0 and of that program kept every promise, and none was slow to start.

### What they waited for

We ran the demo with 300 hosts on two cores while other programs saturated the disk, and listed where each thread slept. The start took 133 s again.

| Threads | Waited in | Because |
|---|---|---|
| 223, at niceness 10 | `truncate` | Every host rewrote one shared note of the program's cost after its first start. Truncating a file waits for the disk with its inode locked, and a replay that started a sandbox wrote that note too |
| 110 | `flock` | One lock covered the whole cache. Each host that had seen a copy missing then took it exclusively, in turn |
| 163 | `clone`, for a child that makes namespaces | Every host started every sandbox as soon as it was ready |

So it was priority inversion, and `mkdir` was not among the calls. The slow start itself was mostly the disk: about 600 more threads waited for their stores' syncs.

- **A start from a whole copy now takes no exclusive lock, and writes nothing.** A copy is written under a lock of its own, and all who waited go on together. A test holds both locks, and starts a sandbox.
- **Hosts that share a cache take turns** for starts in the background, with half as many at once as there are cores. Members and detectors do not wait. "One or two at a time" had been a rule for each host, and a machine of the lab has hundreds.

At 40,000 hosts the kernel's share before the first outbreak was 7%, against 3% in 0.3.0, with about 500 runnable threads on a machine. That fits these starts, which 0.3.0 did not make. Turns shorten the queues, and do not make the work less.

## Who keeps a service warm

While a fleet's builds were small, every host was a witness of every service, and started them all after each start. At 40,000 hosts [the machines were half busy](../runs/real-path-with-vouchers.md) before the first outbreak. The seventeen hosts that a detector asked could still be waiting for their turn.

| Option | Verdict |
|---|---|
| Make the share that *holds* a build smaller | One rule less, but a few hundred known hosts could then block a service. Today any f+1 correct hosts suffice |
| One warm set for all services | It keeps the lists independent of the service, but a host's budget holds only six large servers |
| A fixed number, by a shuffle of the datacenter's positions | It costs no scan, but every join or departure would move all of them |
| Warm only the witnesses of present detectors | Detectors are secret and change each hour, and any server may report |
| **A second, lower threshold on the hash that chooses the holders, set by the datacenter's size** | Chosen. A detector's list starts with its own shuffle of those, and the search beyond 64 hosts still goes through every holder |

The number is 128, so that chance never leaves a list short of its 64 near places. A datacenter of up to 128 hosts has the lists that 0.3.0 gave it. Other holders leave the build packed.
In a larger one, hosts of 0.3.0 ask cold witnesses during an upgrade, and its members give new hosts' candidates a lower priority. That is reasoned.

| Twelve datacenters of | Hosts that start a service's sandbox, besides its users |
|---|---|
| 1,500 hosts in all | 100% |
| 40,000 | 3.8% |
| 500,000 | 0.3% |

Those follow from the rule. With 512 real hosts in one datacenter and two services, the fleet ran 596 sandbox processes, where it had run 2,062. With 600 hosts on four loaded cores, lone outbreaks took no longer: the median was confirmed in 57 and 41 ms, against 41 and 60.
In virtual time, 3,600 hosts confirm within the second on warm witnesses alone with a tenth dead or a datacenter lost, and on the others alone if every warm one is silent. That test gives a cold sandbox no cost. So does the simulator, whose 40,000 hosts kept every deadline against censoring traitors, with up to 99% silent.

It has three costs.

- **A host's first check or detection of a service starts its sandbox.** The lab's reporters and probes are random hosts, so each pays that. With 72 probes for an outbreak every 0.6 s among 600 hosts, four cores were overloaded before the change, and more so after it: 112 calls had no answer in 10 s, against 11.
- **Making a list hashes each id of the datacenter.** We reckon 60 µs for 40,000 ids, and did not measure it.
- **Liars have one set to take over.** If all 120 warm witnesses of a datacenter lie, they top each other's lists, so their junk is trusted and an honest detector's reports are not. A tester measured 1.6 and 2.1 s to confirm there, with junk of 35 and 100 ms. Under the old rule, 120 liars at the top of one detector's list made that detector take 1.2 and 1.1 s. Silence alone costs 0.26 s under either.

A replay lent its priority only to a program's start-up. It could also wait for the unpacking and the namespaces, which ran at the agent's own niceness, and for a process that had been forked just as the first was raised. It now raises all of those.

## What the servers lose

We filled four cores with loops, each in a scheduling group of its own, and read their processor time while a member with 585 builds and 7 GB of sandboxes restarted. Other work took 6 to 13% of those cores meanwhile.

| | % that the loops kept in each of the first 3 s | Afterwards |
|---|---|---|
| Before | 55, 58, 87 | 93 |
| With a twentieth for chores | 41, 66, 93 | 93 |

We had expected the loading of 585 builds. A profile gave that 0.5 s of a core, and **2.2 s to the kernel's freeing of the old agent's sandboxes,** on all cores at once. So a stopping agent on a busy machine now ends them one at a time, and works on meanwhile, for up to 20 s. In `many_builds.py` the loops then kept 87% before, and 93, 94, 92, 92, 89, 89, 85, 82 and 93% in each 3 s from the signal on. An agent that is killed still frees them all at once.

Only a start was followed by a rest, so a nominee unpacked at full speed, and a former member stopped its sandboxes so. Every chore now earns its rest, and the share is a twentieth, which leaves room for the agent's own start. A warming member used 5.0% of four cores, where it had used up to 11.5%. It therefore takes twice as long to be warm on a busy machine.
