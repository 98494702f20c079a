# The benchmark starts at the attack

The lab times an outbreak from the moment that a faulting request is sent to a real server, until every healthy host enforces the signature and every real server is armed. Any service with a `lab.toml` runs so, and `depot` is no longer a special case. Each run says where the time went, beside the least that it could take.

## The problem

Every benchmark handed a small input to an agent, ready to send. The fleet then took 180 ms to reach 90% of 40,000 hosts. A reviewer timed the examples' trials, and found that a detector first spends 0.45 to 4.5 s on evidence for Redis or OpenSSL. That had grown tenfold since 0.2.0, and no benchmark had noticed.
The tables of phases and cores came from two scripts that someone had to start on each machine.

## How the lab knows that a server stopped an input

| Option | Verdict |
|---|---|
| The client counts its replies, as for `depot` | Immediate, and independent of Cordon. It works only if every line gets a line, so it stays as `answers_each_line` |
| The server ended the connection | nginx ends many legitimate ones, and UDP has none |
| Compare the reply with that of the build with AddressSanitizer | Replies have dates and depend on earlier clients. Not built |
| Read the server's mailbox | Ties the lab to a layout that changes |
| **The host's metrics, with one input at a time** | Chosen. The examples' trials use the same counts |

The trials wait 1.5 s after each round, which traffic cannot do. I first gave each attack one stop, and blamed any other on a legitimate input. That reported 44 false blocks in 6,887 requests, all after two bugs of Redis: an attack is stopped again when its connection is closed. Now a doubtful input is sent again by itself, and the next runs had none in 6,457, 3,512 and 4,120.
A server wakes its sidecar for only five stops a second. Faster attacks waited 132 ms each on average, and a false block could have passed for the next attack's stop. So attacks are 0.4 s apart.

## The times

The agent notes when a server's report, its recording and its news of more signatures arrived. The lab reads the last once the host has enforced the signature, which it sees in shared memory for nothing.
Reading the first two at the same time was a mistake. One attack can cause ten reports, so "reported" was missing for 2 to 4 of 17 bugs, and once read 1,387 ms. The lab now asks the detector 4 ms after the attack.

An attack may be a session of many messages. The generator cuts it to the shortest beginning that AddressSanitizer reports, so the last message is the one that faults.

## The lab must not change what it measures

| What it did | Effect | Now |
|---|---|---|
| Probed eight guards every 20 ms | Up to 700 replays of a real server in one outbreak. They took the detector's cores, and warmed the witnesses' sandboxes | Each is probed as soon as it enforces, which is when a probe can first fail |
| Sent variants at the deadline | A guard reports a variant by itself, which would have cut a detector's 4 s to 2 | None is sent before its host enforces |
| Tested 64 guards at the deadline | 64 cold sandboxes in the next outbreak. With 200 hosts on four cores, calls went unanswered for 10 s | Every real server is tested then, and every guard at the end |
| Queued traffic for a server that was held | An attack that was due at 27 s was sent at 49 s | Traffic skips a busy server |

An attack counts from when its server says that it is armed. With the old rule, of 2 s after the attack, nine variants that passed were not counted, because the attack had been sent 0.1 s late.

The same files ran dnsmasq, over UDP, and memcached, whose `pending-key` takes two clients. On eight hosts their seven bugs took 152 to 730 ms, and no promise broke. gearmand has not been tried.

## What one signature does not cover

One attack gets one signature. Some variants of three bugs have another site and another object. Those of Redis's `stale-name` and nginx's `keep-alive-header` are held for a signature of their own, and pass if that takes over a second. A guard answers `unchecked` to a few of Redis's `range-past-end`. The lab counts all of these as broken promises.

## The limit

It is three replays in turn, the trip to the members and of 2f+1 seals to each datacenter, and 0.14 ms of a core for each host. The replay is measured in each run, so a version whose replays are slower gets a looser limit. Shrinking the input counts for nothing, since its least cost depends on the design.

## Many machines

A service was built again on each machine. That wanted clang if the headers differed, and would have made different builds if the libraries did. `cordon lab pack` now makes copies that are never built again.

The first run on 144 machines failed as it started. Servers took ports from 16384 up, which those machines give to clients, and 2 of 2,409 found theirs taken. One lost server ended the run, and ten machines missed that news and waited for three minutes.
Now servers use ports below 4000 and get three tries, a run outlasts lost servers and a tenth of its machines, and place 0 waits until each has heard the end.

## Many builds

`copies` makes many services from `depot`, and `deploy` runs the real `cordon upgrade`. My first scenario had 150 hosts and 60 builds of 5 MB. Every host fetched every build onto the one disk, and I stopped it at 18 GB, before it was ready. The lab now refuses a run that could fill half of the free disk.
With 48 hosts and 24 builds of 2 MB on four busy cores, one run of `many-builds` kept the deadlines for 14 single outbreaks among deploys and rotations. The slowest deploy took 8.8 s. Of twenty outbreaks at once, seven were confirmed late, and the worst took 2.6 s.
A host leaves out builds only when the fleet has more than its budget. So the scenario now sets a smaller budget, and has 160 hosts and 100 builds. On two overloaded cores those did not get ready in time, since each takes about 3 s of processor time to fetch its builds and every head. With 72 hosts and 24 builds it ran to its end there, and kept every promise but the deadlines.

## What a larger fleet costs the lab

These are processor times of 0.3.0 on a busy machine, from one run each. The roster was whole, and 20 of its hosts were started, with no committee to answer them.

| | 40,000 hosts | 500,000 hosts |
|---|---|---|
| The roster | 4.6 MB | 58 MB |
| Each machine derives every host's keys | 4.3 s | 49 s, and 190 MB |
| One host's first six seconds | 34 ms | 164 ms, half of it in reading and hashing the roster |

0.4.0 took 161 ms for a host of the larger fleet, so that cost stands. At 2,000 hosts on 8 cores it is 40 s of start-up, and the keys are 6 s.
Checking a made-up history of 17 outbreaks took 6 s and 630 MB for 40,000 hosts, and 27 s and 2 GB for 500,000.
With 1,200 hosts on four cores, the lab used 0.07 cores while its idle hosts used 1.4. Their start took 75 ms each, and left no work over.
