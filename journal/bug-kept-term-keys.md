# 2f+1 members that keep their term keys can later make a host with an old disk ready

Ids: network-13. Open.

**How it shows.** A host starts with a disk and an anchor from some term. 2f+1 members of that term, who did not erase their keys, give it a freshness certificate for the old log.
It is ready, and allows the attacks that have been confirmed since. With 2f keys it is not. Its polls fetch the longer log from any correct host that they reach.

**Cause.** All that the host knows is from that term, and it takes that committee to be within f. This is the long-range attack of every system whose committee changes.

**Why no fix is possible.** Compare two fleets. In the first the term has not ended, the committee is correct, and the ordinary hosts are down or lying. The host must become ready there,
since rotation may stall for any time. In the second the keys' holders send exactly the same messages, and other packets are lost or late. The host's disk, its clock and
what it receives are the same in both, so it becomes ready in the second too. Only knowledge from outside can tell them apart, and a newer anchor in `keys/anchors` is that.

To distrust a disk that is older than some period, as proof-of-stake systems do, would narrow the attack but not end it. `cordon rotate` can end a term at any moment, so the disk may be only seconds old.
Asking ordinary hosts too does not tell the two fleets apart either, since any number of them may lie. Keys that evolve help only if their holders erase the old ones.

**Test.** `crates/protocol/host/tests/host/known_bugs/kept_term_keys.rs`.
