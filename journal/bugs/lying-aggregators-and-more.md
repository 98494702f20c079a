# A lone detector whose aggregators lie has no time for a second delay

Ids: network-42. Open.

**How it shows.** Two aggregators tell a lone detector that others are submitting its bug. That alone is confirmed in about 0.6 s, in a simulation with seven seats.

- If liars also keep up a stream of true bugs, it is in the log after up to 1.1 s. One of 21,000 fresh seeds found this, at 1.015 s.
- If they have also [staged an input for that bug](../runs/attacking-the-vouchers.md) which too few members can reproduce, it is confirmed after up to 1.7 s.

**Cause.** Such a detector waits for up to half of the deadline, since it cannot tell that it is not one of thousands. The gap between blocks can take most of the other half.
Its second claim comes up to 1.5 s later. A shorter pause would let one traitor set a whole storm to work as soon as the committee was slow.

**No proof.** Both follow from our own choices: a shorter wait, or a shorter gap, would keep the deadline, at the price of more work in every storm.
A staged member could also give a few claimants leave once its candidate is stuck. But every candidate looks stuck under overload, and liars could use up those leaves.

**Narrowed.** A detector whose datacenter has fewer than five aggregators no longer takes the long wait, since no storm comes from there. Seed 1000000268 with four seats had found the first case in such a fleet.
A gap of 300 ms between blocks, in place of 450, made the first case's test pass. It was not kept, because every host would check half as many blocks again in a stream.

A wait of at most 300 ms, in place of 500, also made that test pass, and not the second case's. But in a simulated storm of 400 detectors whose certificate reached the last of them after 285 to 375 ms, the members got 2,400 to 2,800 claims in place of 730. That load grows with the storm, so it was not kept.

**Tests.** `testing/sim/src/adversary/known_bugs/lying_aggregators.rs`, which is expected to fail. It bounds the first case at 1.2 s, and `racy_input.rs` the second at 3 s.

**In a random run.** At a6269a2e, `cordon-sim trace --seats 4 --seed 21000771209` fails for this reason. Three lying aggregators said `Adopted`, so the detector waited 445 ms before its claim. The bug was confirmed after 0.72 s. A stream of the liars' own bugs had lengthened the gap between blocks to 450 ms, and its entry came after 1.06 s. The seed passes at later commits, which have no fix for this.
