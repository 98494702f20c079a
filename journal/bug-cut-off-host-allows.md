# A host that was cut off allowed confirmed attacks, and a datacenter called itself ready

Ids: outside-2. Fixed.

**How it showed.** A lone host that knew that it was isolated gave a plain `allow`, so a confirmed attack passed `--fail closed`. Hosts that
were cut off together said `ready: true` for as long as the cut lasted.

**Cause.** Any packet from any host counted as contact with the fleet, and the guard ignored isolation.

**Fix.** Each host probes one member a second, and is ready only while f+1 members answer with a log and a certificate that it has too. That number includes a
correct member and meets every quorum, and a committee that has only lost its quorum still has it. A host without that word probes 48 random ordinary hosts. If it
cannot reach two thirds of them either, it is isolated, and what it would allow is `unchecked`. So a committee that is wholly down does not stop the fleet's traffic.
The API's threads hold this as a lease of 5 s that the engine renews, so a stuck engine has the same effect. An override or observe-only mode still allows.

**Tests.** `contact` in `testing/sim/tests/scripts`, `health` in `crates/protocol/host/tests/host`, and the end of the transcript `health.md`.

**Cost.** Two new messages. By calculation, each of 31 members answers 1,300 probes a second at 40,000 hosts, and never more than 7,800 for long. An idle host sends one more datagram
a second. With `--fail closed`, a host that is cut off for over 5 s now refuses its traffic.

**What remains.** A host cannot tell a committee that has lost its quorum from a partition in which traitors answer on both sides, nor a dead committee from being cut off together with two
thirds of the fleet. In both cases it goes on allowing. [The threat model](../docs/threat-model.md#the-network) says so.
