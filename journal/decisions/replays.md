# Refusing replays without a handshake

Each datagram carries a timestamp from its sender's clock, and a receiver accepts each timestamp of a sender only once, so a recorded datagram cannot be sent again.
A receiver remembers one number for each peer that leaves its cache, and after a restart it refuses whatever was
stamped before it started. First contact between two hosts still takes no round trip.

**The problem.** The link remembered two random sessions of each cached peer. An outside reader saw
that three recorded sessions could be replayed in turn for ever, and that an eviction or a restart
forgot both. We had excused this with "every message is idempotent", which was false: a replayed
heartbeat keeps a dead member looking alive, and replayed requests to check an input demote an honest
detector. The simulator missed it because it starts above the link, and duplicates a message only
near its first delivery. Our audit's relay delays and drops, and never records.

| Option (all reasoned, none measured) | First contact | Why not |
|---|---|---|
| A challenge from the receiver | One more round trip, up to 80 ms, on each of three hops of an outbreak | It adds to the time to immunity |
| Keep every session on disk | A sync before each new peer is heard | Slower, and a lost or old disk forgets it |
| Accept only stamps within a second of the receiver's clock | None, if clocks agree | Overlay neighbours are silent between outbreaks, so a wrong clock would first show by losing the push |
| **Stamps that only rise, starting from the receiver's start** | **None** | Chosen |

Clocks are compared only once for each peer and start. A sender whose clock is behind by d loses its
first datagram to a host that started less than d ago. That host answers with the stamp to exceed, and
the protocol's own resend gets through. The same notice fixes a clock that was set back.

The header keeps its 17 bytes, because a certificate leaves little room in a datagram: the session
and counter became a 4-byte salt and an 8-byte stamp. A host keeps 16 bytes, plus the map's overhead, for
each peer that it has ever heard and no longer caches: about 1 MB once it has met all of 40,000.

**What is left.** A sender whose clock is ahead of the receiver's by more than the receiver was down had
its last moments accepted once more by the new process. [A note on the disk](../bugs/datagram-from-a-fast-clock.md) has since closed that. A datagram that an attacker withholds can also still be delivered late, once,
unless 127 later ones have arrived; that is delay, which the protocol must bear anyway.
