# Who holds a build

A host holds the builds of the services that it uses, of a hashed share of the others as a witness, and of all if it can be seated. It arms a server from the first chunks of a build, which the log's digest already proves. Nothing here changes the log or any stored format.

## The problem

Every host fetched, unpacked and started every build, all at once and in no order. With 50 builds of 36 MB a host needed 3.8 GB of disk, and a new one answered signed attacks for 53 to 66 s. Retired builds stayed for good. A hosting fleet has about 600 builds, and 50 deploys a day.

## Arming

A server needs the signatures, its build's identity and the tolerated faults. A false list of those would block good requests or disarm it, so it must be proved by the log.

| Option | Verdict |
|---|---|
| Put a hash of the list in the log | The first plan. It needs a new kind of entry, an operator's command to allow it, and the whole file for each older build |
| Put the list itself in the log | The same, and every host pays for every list |
| **Read the head of the file as it arrives** | Chosen. The manifest and the table of sites come first in a build, and each chunk is already checked against the digest, by BLAKE3's tree. It works for every build since 0.2.0 |

The host knows nothing of the file's layout. It shows the shell the chunks so far each time they have doubled, until the shell says that it has the head.
Downloads take turns: proposed builds, the heads of the host's own services, the rest of those, its share as a witness, and then all others. Four run at a time, or sixteen for heads. One that has had no chunk for 2 s takes no place, so a build that nobody has holds up no other.

At first a host fetched a head only once a server asked for it. A tester found that the first server of a service that the host did not hold then served signed attacks, if the host was cut off or its agent was down. 0.3.0 armed it. So every host now fetches every live head, keeps it in the code cache and saves the service's table.
Doing that only for services with a signature would have had the whole fleet fetch during an outbreak. The price is that a head and its list of chunks' hashes, about 100 KB for a small server and megabytes for a large one, do go to every host.

## Witnesses

| Option | Verdict |
|---|---|
| A detector asks its present witnesses to hold its builds | Detectors change each hour, so builds would move all the time. A new detector has no witnesses at first, and a liar can make hosts fetch |
| A witness fetches when it is asked to replay | Seconds on the path |
| A fixed number of hosts for each build | Each deploy would move to new hosts, and finding them means ranking the whole fleet |
| **Each host whose hash with the service's name is under a threshold** | Chosen. One hash decides it, a deploy goes to the hosts that have the last one, and a change of the threshold moves few services |

The threshold gives a host 384 MB on average, or a service 16 + 6(f+1) witnesses if that is more. So a small fleet holds everything, as before. A submitter keeps its own order of the fleet, and skips the hosts that are not witnesses. Its search goes on through all of those and all eligible hosts, so liars must silence about a hundred hosts to block a service.
A liar now has one list for each service in which to look for accomplices near the top. That only buys a better place in a member's queue.

In virtual time, with 1,200 hosts, 201 services, 12 GB of builds, 80 ms between the farthest datacenters and one detector that is no witness:

| Lost | Confirmed after |
|---|---|
| Nothing | 80 ms |
| A tenth of the hosts | 80 ms |
| The next datacenter | 100 ms |
| The whole first wave | 290 ms |

A new build of 4 MB reached its 132 holders in 3.2 s, and no other host fetched it.

A host of 0.3.0 asks witnesses that may lack the build, and then searches as if they were dead. Its first witnesses are in its own datacenter, which is upgraded with it, and a host loads whatever its disk has.

## Members

A nominee has 2 s to accept, and 600 builds are 22 GB. The next scheduled draw can be foreseen, but a second draw, a substitute and `cordon rotate` must all work at once. So every eligible host stores every build, as it keeps the whole log. It unpacks and starts none until it is nominated.
Fetching only for the coming draw was not built. It would move 22 GB to 42 hosts each hour, and make `cordon rotate` stall for minutes.

## Retired builds

A file is deleted ten minutes after nothing names it: no live build, kept detection, unordered signature or copy of evidence that is under way. A build with a signature stays on every host that is eligible, has ordered anything, or is a replica of its evidence. So it has at least the copies that its evidence has. A host that is not current deletes nothing, and a module of 0.1.0 always stays.

Eight real hosts with five builds, of which one had a signature, kept just that and the live one after 14 minutes, and the audit verified. A rollback to a deleted build then reached the log although no host had its file. A member remembers for its term which modules it has vetted, and voted at once. It now keeps those files until its term ends.

## Starting sandboxes during the search

A detector that begins to make evidence sends `Standby` to its first wave of witnesses and its aggregators. They start that sandbox if it is cold, and keep it for 30 s.
Members get it only in a fleet of over 16 builds. They have fewer all warm, and in a storm each detector's notice would reach them when they are busiest.
A notice fetches nothing, and does not count as a use, so it pushes no other sandbox out. A witness takes it only from a host whose list it is on. Each start is charged twenty times its processor time, and at least 5 s. So liars get a twentieth of a core, and at worst they bring back the cold start.

With 12 real hosts, none with room for a warm sandbox, a start-up of 150 ms and a search of about half a second, on crowded cores:

| From the end of the search to f+1 reports, ms | Six outbreaks | Mean |
|---|---|---|
| No notice | 311, 474, 392, 326, 430, 343 | 379 |
| With it | 231, 69, 279, 275, 193, 202 | 208 |

With `depot` as it is, whose search is over in a moment, the two could not be told apart. The notice hides no more of the start-up than the search lasts.

## Restarts and deploys

A restart hashed every module, and looked through the whole cache for each, which is quadratic. The cache now notes which version of the file had the digest. A disk's own damage is found when the files are unpacked, or by the hourly check, and the module is then fetched again. Before, only a restart did that.
A host that fetches a new build starts it before it says that it has it, so `cordon upgrade` returns with warm witnesses. With a start-up of 2 s, the first outbreak after a deploy took 0.31 s, where 0.3.0 took 2.2.

## Measured on real processes

These are single runs of a debug build on a machine that other work kept overloaded, with the hosts' files in memory. The fleet had 120 eligible hosts, one seat, and 60 services of 36 MB with 30 ms of start-up and 8 MB of heap. That is a tenth of the builds that we aim for. One more host joined, and started five servers at once.

| | Now | 0.3.0, in a stress test with 50 builds and 64 MB of heap |
|---|---|---|
| Its five servers were armed after | 0.18 to 0.44 s, and answered no attack | 53 to 66 s |
| It was ready after | 12.6 s | |
| Builds that it held | 17 of 60 | All |
| It received | 734 MB | 2,159 MB |
| Its disk | 1,282 MB | 3,775 MB |
| The agent's memory afterwards, and at its peak | 5 MB, 353 MB | 1,200 MB, 1,988 MB |
| An outbreak that it detected reached the last host in | 0.1 s | |
| A restarted member was ready in | 0.12 to 0.22 s | 2.7 s |

With three builds for each of its five services, such a host would hold 26, or 1.9 GB. That is reasoned.

## Live builds that a host no longer needs

A host unloads a live build an hour after its last need of it, fetches its head again, and deletes the file as it does a retired one. That made it matter that a host forgot its services at a restart, since a caller who comes once a day would have found its build gone. So `data/used` lists them, each for ten days after its last use.

The witnesses' budget is `witnessed_builds_mb` in `agent.toml`. In the log it would be the same everywhere, but would take a new kind of entry. Nothing but speed rests on it, and a host with a smaller budget holds a subset of what a larger one would.

## With 600 builds

`testing/bench/load/many_builds.py WORK --other 1,20,64` ran twice, with a debug build, on two cores of an overloaded machine, with its files in memory.
**We scaled down** all but the new host's own 15 builds: the other 585 had 2.2 MB and 20 ms of start-up, with the full 64 MB of heap. Each was a service of its own. The fleet had one seat, four running founders and 100 hosts that were only enrolled, so that the new host was a witness of about as many bytes as in a real fleet.

| | Target | First run | Second run |
|---|---|---|---|
| A host that runs five services: memory | 500 MB | 470 MB | 543 MB, while it still started sandboxes |
| Its disk | 2 GB | 1,927 MB, for 133 builds | 2,027 MB, for 147 |
| A member's memory | 8 GB | 7,239 MB | 7,215 MB |
| A new host's five servers are armed | 2 s | 0.51 to 0.68 s | 0.49 to 0.84 s |
| It is ready, with its whole share and 600 heads | | 47 s | 37 s |
| A restarted member is ready | 3 s | 3.0, 2.1, 2.1 s | 3.3, 2.1, 2.3 s |
| An outbreak in one of the large services, to the last host | 2 s | 0.10 to 0.67 s | 0.41 to 0.65 s |
| Twenty at once | 2 s | **4.5 s** | **6.2 s** |

Twenty outbreaks took 8 s of processor time, all on those two cores. Half was in the sandboxes, which were mostly cold.
A profile found three costs that grew with the number of builds, and that are now gone. Each turn of the engine looked through all builds, which was most of its time, and only the second run lacks that. Each replay for a guard copied a map of all services, and each signature had a host make every service's table several times. Those two were mended afterwards.

A neighbouring server kept 55% and 35% of its speed in the 3 s after a restart of an ordinary host and of a member, with 30 builds of 0.5 s. Other work changed its speed about as much, so the target of 90% is not shown.

## Twenty outbreaks at once

With a release build and four cores for the whole fleet, twenty took 5.9 s, and 23 s of processor time, of which 80% was in sandboxes. The cores were never idle.

| Share of all time | Went to |
|---|---|
| 24% | Cold starts, mostly the kernel's clearing of 64 MB for each |
| 20% | Forking and ending copies of those heaps |
| 15 to 25% | The search's rewinding, which copies and compares them |

All twenty detectors were on one host, which searches for two at a time, so the benchmark now also spreads them over four. A member's announced starts ran four at a time, and its allowance covered fifteen to twenty. They now run on every core, and the allowance covers twenty of half a second.
With that, and the day's changes to the search, a debug build took 3.5 s on four hosts and 3.9 s on one, and 14 and 15 s of the four cores. We did not time the changes apart.
A member's budget holds a sixth of 600 such builds, so twenty outbreaks cost it about seventeen starts. At 0.3 s each, that alone is 5 s of its cores. Huge pages would make starts, forks and ends cheaper, and were not tried.

## A soak, and the lab's scenario

Eight real hosts ran for 26 minutes, with 78 deploys of 2.3 MB, 78 outbreaks, 26 rotations and 39 kills. No outbreak was late, none of 267,064 replies was wrong, and the audit verified.
Two hosts' modules stayed between 73 and 87 MB from the twelfth minute on, and the code cache at 15 MB. **The operator's cache grew to 603 MB.** Its unpacked copies already went after a day, and retired modules now do too. Only a unit test shows that.

`many-builds.toml` ran with its 160 hosts on four cores that other work shared, and in a debug build. It blocked none of 24,061 legitimate requests, and no ordinary host had over 72 MB of disk. It broke the deadline for its twenty outbreaks at once, which were confirmed in 1.6 to 2.3 s, with no core idle.

## Storing a file once

The draft that shares pieces through a pool took only those of 4 MB or more. We listed the pieces of seven real builds: dnsmasq, Gearman, memcached, nginx, OpenSSH, OpenSSL and Redis.

| | Packed, MB |
|---|---|
| All seven | 82 |
| The largest file of each, which we take for the code that a deploy changes | 56 |
| Pieces that an earlier one of the seven had too | 9 |
| Other pieces of 4 MB or more | 0 |

So the draft would share nothing there. With every piece shared, three builds of each would take about a fifth less, and their unpacked copies as much as now. That does not pay for a new format of the data folder, so a file is still stored with each build. It would pay where builds carry large assets.

## What is left

- **Sandboxes end with their agent,** so an attack just after a detector's restart waits for one start-up. With 0.3 s of start-up, on three cores, such an outbreak took 0.9 to 1.1 s, against 0.30 to 0.35 when warm, four times each in turn. That is all that keeping them would gain there. A sandbox ends when its channel closes, and nothing traces it. So a stopping agent could fork a process that holds the channels for ten seconds, and hands them to the next. But the unit would need `KillMode=process`, and a snapshot's twenty fields would become a format. We did not build it.
- **A file that builds share is [moved once](moving-builds.md#moving-a-file-once), but stored with each.** Linking the unpacked copies would change each one's time of change at every deploy, and a replay could see the count of links. Sharing the packed pieces, as hard links into a pool with holes in each build's file, needs a new format for the data folder, which 0.3.0 could not go back to. The commit "Store a large piece once, however many builds share it" has a draft, with which two builds of 200 MB took 194 MB of a host's disk, and not 385.
- **A nominee has every live build before it accepts,** or is replaced after 2 s, and a rotation that runs out of nominees is reported as stalled. It does not wait to be warm, since a member's budget holds only a sixth of 600 builds.

## A saved table that passed for complete

A host that had lost its disk could save the tolerated faults of only the first build while it caught up. If it then lacked the next build's head, it kept that list and dropped the mark `provisional`. The test of an upgrade under attack failed in 4 of 12 runs for that. The file now keeps its mark until the head comes, and 24 runs passed. A server that follows only that file cannot lift a signature meanwhile.

## On 32 idle cores

`many_builds.py WORK --other 1,300,64` ran once with a release build of 79901fd5's code. Most of its 600 builds are scaled down, to 1,830 MB in all.

| | Measured | Target |
|---|---|---|
| A new host's five servers are armed, s | 0.18 to 0.38 | 2 |
| That host's memory and disk, MB | 466 and 1,995 | 500 and 2,000 |
| A restarted member is ready, s | 2.1 to 2.3 | 3 |
| Neighbours' share of the cores, before and during a restart | 95 to 99% | 90% |
| One outbreak, s | 0.19 to 0.61 | 1 |
| Twenty at once, from four hosts and from one, s | 1.9 and **3.0** | 2 |

The twenty took 34 s of the cores either way. The script gave a member's memory as -1 MB, because it gave up whenever one of the member's hundreds of processes could not be read. It now leaves out those that have ended, and ten runs gave 7,156 to 7,161 MB.

## Why twenty from one host were slower

We took the 3.0 s for a queue on the one detector, which searched for two reports at a time. That was a third of it. The script now also prints when the last evidence was ready. Each row but the last has three runs, made in turn on 32 idle cores.

| Seconds, for twenty from one host | The last evidence | The last signature | Of the cores | The last signature, from four hosts |
|---|---|---|---|---|
| Before | 1.7, 1.7, 2.3 | 3.2, 3.3, 4.1 | 33 to 38 | 1.3, 1.5, 1.7 |
| Eight reports at a time | 0.8, 0.9, 1.2 | 2.8, 3.0, 3.2 | 29 to 37 | 1.2, 1.3, 2.4 |
| And no rewinder for a player without a core | 0.7, 0.7, 1.1 | 2.1, 3.5, 3.6 | 21 to 27 | 1.0, 1.1, 1.4 |
| And true notices cost nothing: one run, later, with other changes | 1.5 | 1.6 | 38 | 1.4 |

The hypervisor took much time during the slowest runs of the second and third rows.

- **The number of hosts was not the main cause.** The burst from one host is simply the script's second. The first had used up the member's allowance for announced starts, which comes back in 200 s. So the member started most of the next sandboxes only when their replays came up, two at a time. The allowance is there against liars, so a start is now refunded once its signature comes. We inferred this from the gap between evidence and signature, which the refund closed.
- **Searches together still use at most eight cores.** Much of one search is serial, so eight narrow ones end sooner than two wide ones.
- **We took back the saving of rewinders.** It made the number of a search's forks depend on other searches, and the test of the stock of rewinders then failed beside them. It saved about a quarter of the processor time, and is the commit "Fork no rewinder for a player whose core another search has".

What is left is start-ups, which were 40% of the sandboxes' time in a profile on three cores. A member keeps a sixth of 600 builds warm, so twenty outbreaks cost it about seventeen starts of 0.4 s, and their witnesses as many. That is why 1 s to confirm all twenty is missed.

## A rotation

The script now rotates the one seat beside a loop on every core, and watches for 21 s. The next member warms up and the last stops its sandboxes on the same machine, so the loops pay for both. In one run on 32 cores they kept 89% before, and 88 to 93% in each 3 s. The hypervisor took time in that run, and it is not known why they had only 89% before. [The benchmarks](../../docs/benchmarks.md#a-fleet-of-600-builds) have a later run.

## What the targets came to

[The final run](../../docs/benchmarks.md#a-fleet-of-600-builds) has eight reports at a time and the refund, and not the saving of rewinders. They took 1.1 and 1.4 s, so they reach every host within 2 s, and are not all confirmed within 1.

A new host's disk is within its 2 GB only about half of the time. Its share is 384 MB on average, and each build is kept both packed and unpacked. In eleven runs it held 120 to 210 builds, in 1,856 to 2,225 MB, and five were over 2,000.
