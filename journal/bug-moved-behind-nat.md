# A host that was moved behind NAT stayed at its old port

Ids: operator-36. Fixed.

**How it showed.** `cordon host update` gave a host with no `listen` another port, at an address that NAT forwards to it. The host got no more signatures, and a restart did not help.

**Cause.** A running agent could not bind that address, and stayed where it was. A start fell back to `joined_at`, which was the old address.

**Fix.** While the machine lacks the log's address, the agent also listens on that port at all its addresses. It keeps its main socket, because it cannot tell NAT from a mistyped address, or from a log that is older than `joined_at`.

**Test.** [`moved_behind_nat.py`](../testing/known-bugs/cases/moved_behind_nat.py). Run `testing/known-bugs/run operator-36`.

**Cost.** Such a host has one more open port, and still sends from its old one. Set `listen` to avoid both.
