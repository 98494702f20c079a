# A host that was moved behind NAT stayed at its old port

Ids: operator-36. Fixed. Ids: operator-48. Open.

**How it showed.** `cordon host update` gave a host with no `listen` another port, at an address that NAT forwards to it. The host got no more signatures, and a restart did not help.

**Cause.** A running agent could not bind that address, and stayed where it was. A start fell back to `joined_at`, which was the old address.

**Fix.** While the machine lacks the log's address, the agent also listens on that port at all its addresses. It keeps its main socket, because it cannot tell NAT from a mistyped address, or from a log that is older than `joined_at`.

**Test.** [`moved_behind_nat.py`](../testing/known-bugs/cases/moved_behind_nat.py). Run `testing/known-bugs/run operator-36`.

**Cost.** Such a host has one more open port, and still sends from its old one. Set `listen` to avoid both.

**What stays open (operator-48).** A host whose datagrams come from an address that the log has replaced is answered there, so that one which missed its move can learn of it.
If NAT leaves the old address as their source, and a firewall drops even replies to it, this host hears nothing until `listen` has the new port.
[`moved_behind_closed_port.py`](../testing/known-bugs/cases/moved_behind_closed_port.py) is expected to fail. No fix was built: sending from the new port would cut off a host whose new address is mistyped.

The test of operator-36 met this by chance, in 6 runs of 66. If a peer's datagram came first, the kernel took the host's for replies, and did not give them the public source. Its rules now exclude that, and 36 runs of 36 passed.
