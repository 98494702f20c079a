# A host that reaches only part of the fleet looks healthy, but gets nothing confirmed

Ids: core-402. Open.

An independent test of the core suspected it, and one of the protocol's fixes showed it.

**How it shows.** A firewall keeps one of eight hosts from the four members, or else from the three other hosts with no seat. It stays ready, and `cordon status` says that the fleet is healthy. Each of three detections got 429 with `kept`, and no signature for as long as the firewall stood, which was over 20 s. All were confirmed once it was gone. 0.2.0 does the same.

**Cause.** A host hears the members' pulses through any neighbour. But it must reach its witnesses, which have no seat, and then the members by itself, since nobody passes a detection on for it. The status does not show a host whose detections are stuck.

**Test.** The case `network/detector_reaches_one_side.py`, an expected failure.
