# Where events, faults and times come from

Each host counts its detections and blocked requests for each signature, and the operator's tools ask for those counts, so hosts push nothing.
The tools describe each fault by replaying its evidence themselves, so that a lying host cannot write the description.
No monitoring work lies on the path from a detection to protection.

**The problem.** A trial beside CrowdSec found no way out to monitoring: metrics only on a Unix socket and
without a service, no line for a block, and no way to tell Slack. All options below were reasoned, not measured.

**Detections and blocks** are known only to the host that made them.

| Option | Why not |
|---|---|
| Put them in the log | A worm would then set the rate of consensus |
| Hosts push events to a collector | Operators have no address, and an attack on 40,000 hosts would flood it |
| A queue of events on each host, read by cursor | It overflows under just the load that matters |
| **Counts for each signature, polled** | Chosen. A lost answer loses nothing, and the cost is one datagram a host, whatever the attack |

A host reports its 40 most recently active signatures, so a count can be late if more than that are active at once.
Prometheus has all of them.

**The fault.** A signature is a hash, and names no line. A host could describe the fault, but then any
liar could write into the operators' Slack. On a host, the description takes one more replay, so it waits a
second: 5,000 detectors must not replay twice while the outbreak is being confirmed. Only members and hosts that met the bug log its confirmation,
since the others have no input to replay.

**Times.** The log has no clock, and agreeing on one would add a way to stall it. So `cordon log` asks some hosts and the archivists when they installed each block, and
shows the lower quartile: hosts that joined later are too late, and liars may be early. An entry older than most of the
fleet therefore shows too late a time.

**The webhook** runs `curl`. A Rust client with TLS would put a TLS stack into the program on every host, for one operator's command.

**Not seen.** Debian has no Grafana. The dashboard's queries run against a real Prometheus in the tests, but nobody has looked at its layout.

**The dashboard** used to ask the fleet inside each request, and sent every list whole. Now one thread asks, and a request searches its
latest snapshot. Its timings were wrong in two ways. A host kept the first time that a signature passed each stage, so one that was certified
again was timed from its first detection; a revocation now clears them. And a host that joined later gave the time at which it
caught up; it now gives none. `cordon status --json` still exits with 0 for an unhealthy fleet, because scripts read `behind` from it just then.

Measured once, in a development build on a busy machine, with 10,000 hosts enrolled of which 40 ran: the first answer took 2.8 s, later ones 1 to 8 ms
(11 KB), and a new snapshot came every 2.5 s. `cordon status` took 2.4 s. It was not tried with 10,000 running. That run also showed that with 99.6% of a fleet dead,
hosts call themselves `isolated` although their neighbours are up, since they poll random peers. We left that: such a fleet is not healthy.
