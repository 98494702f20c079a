# 2f+1 members that keep their term keys can later make a host with an old disk ready

Ids: network-13. Fixed as far as it can be, and a stated limit. Ids: K38. Open.

**How it shows.** A host starts with a disk and an anchor from some term. 2f+1 members of that term, who did not erase their keys, give it a freshness certificate for the old log.
It is ready, and allows the attacks that have been confirmed since. With 2f keys it is not. Its polls fetch the longer log from any correct host that they reach.

**Cause.** All that the host knows is from that term, and it takes that committee to be within f. This is the long-range attack of every system whose committee changes.

**What is fixed.** A disk expires two terms and a day after its last block, by the date that the host already stores with each block. The host then needs f+1 hosts outside that disk's committee to show
its own head, or half of them in a tiny fleet. It draws them itself, 24 at first and more with each call, and counts no other answer. Their answers also bring it the longer log.
So the holders of the keys no longer win by answering first. They need f+1 more hosts, and the host must draw those before it gets the true log. If they have already led it onto a false history, it stays at `catching_up` until it draws those hosts.

| Option | Why not |
|---|---|
| Refuse an expired disk until an operator gives a new anchor | A fleet that was switched off for a weekend would need a visit to every host |
| Accept answers with a height no greater than the host's, as a member's search does | The kept keys can seal a longer false history, under which every true height fits |
| Ask for a majority of the answers | Any number of ordinary hosts may lie, and they could then keep a host from ever being ready |
| Do it at every start, or after two terms alone | Every catch-up would then depend on ordinary hosts, which the 5 s promise does not allow |

**Cost.** A host with an expired disk is not ready while fewer than f+1 ordinary hosts run. A fleet whose rotation has stalled for a day, with no other entry, pays that at each restart.
An empty disk has no date, and a host that has saved a false block and restarts has a young disk again. Neither is covered.

**Why the rest cannot be fixed.** Compare two fleets. In the first the term has not ended, the committee is correct, and the ordinary hosts are down or lying. The host must become ready there,
since rotation may stall for any time. In the second the keys' holders send exactly the same messages, and other packets are lost or late. The host's disk, its clock and
what it receives are the same in both, so it becomes ready in the second too. Only knowledge from outside can tell them apart, and a newer anchor in `keys/anchors` is that.

Expiry narrows the attack, as it does in proof-of-stake systems, but does not end it. `cordon rotate` can end a term at any moment, so the disk may be only seconds old.
Asking ordinary hosts too does not tell the two fleets apart either, since any number of them may lie. Keys that evolve help only if their holders erase the old ones.

Nor can a host leave a false history when it meets the true one. It then has two certified logs that part in the term of its disk, and so has a host on the true log to which the keys' holders show the false one.
A rule that moved or stopped the first would let them move or stop every host that last started in that term.

**The bound.** It takes 2f+1 keys of a committee that is no older than the host's anchor, and f+1 more hosts if the disk has expired. Since the pulse, the kept keys could also seal pulses, which stop a host's polls. The host ignored true pulses, because its parent in the new term's tree was a stranger to it.
It now takes a later committee's pulse from anyone as a claim, and pulls. So it has the true log a round trip after the first such pulse, and a correct parent sends two a second. That fails if it has taken a false block first.

**The argument, checked.** It holds, by reasoning. The host's disk, clock and messages are the same in both fleets, and the promise of catching up makes it ready in the first.

**Tests.** `old_disks.rs` and `kept_term_keys.rs`, in `crates/protocol/host/tests/host`. They hold each part of the bound.
