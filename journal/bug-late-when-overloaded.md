# Small fleets miss their deadlines on an overloaded machine

Ids: outside-27. Open.

**How it shows.** The full audit failed with seeds 1, 7 and 4116, in 26 of its 33 fleets. [The promises](../docs/promises.md#its-latest-long-runs) have the times.
Once, a host also left ten requests for a candidate unanswered, although it had that candidate on its disk. No data was lost, and no false signature was installed.

**Cause.** It is not known. The three runs overlapped, and left three to six threads waiting for each core. The audit's own relays lost 65 million datagrams.
So these runs cannot tell Cordon's delays from the machine's. The worst followed floods, and look like [outside-7](bug-outbreak-behind-backlog.md) and [outside-13](bug-backlog-isolates-hosts.md).

**What is left to do.** No fix was tried. The full audit has to be run on cores of its own. No run has shown that the present code keeps all of its deadlines.

**Test.** There is no test that is marked as expected to fail. `testing/audit/run full --seed 7` shows it on such a machine.
