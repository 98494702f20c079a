# A host that was moved behind NAT stayed at its old port

Ids: operator-36, operator-48. Fixed.

**How it showed.** `cordon host update` gave a host with no `listen` another port, at an address that NAT forwards to it. The host got no more signatures, and a restart did not help.

**Cause.** A running agent could not bind that address, and stayed where it was. A start fell back to `joined_at`, which was the old address.

**Fix.** While the machine lacks the log's address, the agent also listens on that port at all its addresses. It keeps its main socket, because it cannot tell NAT from a mistyped address, or from a log that is older than `joined_at`.

**Test.** [`moved_behind_nat.py`](../../testing/known-bugs/cases/network/moved_behind_nat.py). Run `testing/known-bugs/run operator-36`.

**Cost.** Such a host has one more open port, and still sends from its old one. Set `listen` to avoid both.

**The rest of it (operator-48).** A host whose datagrams came from an address that the log had replaced was answered only there, so that one which missed its move could learn of it.
If NAT left the old address as their source, and a firewall dropped even replies to it, the host heard nothing until `listen` had the new port.

Peers now send each datagram for such a host to both addresses. The host does not send from its new port instead, since that would cut it off if the new address were mistyped.
A clock notice goes to one of the two at random, because a replayed datagram can cause one. The test is [`moved_behind_closed_port.py`](../../testing/known-bugs/cases/network/moved_behind_closed_port.py).

It costs twice the traffic to such a host, with no segmentation offload. If both copies arrive, the host counts one as a repeated datagram. Setting `listen` ends that.
A host that was down during its move, or has lost its log, does not know its new port. If its old one is closed, it still needs `listen` or `joined_at`.

The test of operator-36 met this by chance, in 6 runs of 66. If a peer's datagram came first, the kernel took the host's for replies, and did not give them the public source. Its rules now exclude that, and 36 runs of 36 passed.
