# A host whose port alone changes stayed isolated

Ids: record-221. Fixed.

An independent test of the promises found it. NAT gave a running host another outer port at the same IP address. 36 s later the host still said `isolated`, and lacked a new signature. A host whose IP address changed too found the fleet by itself. 0.2.0 does the same. `cordon host update NAME --address IP:PORT` mends it.

**Cause.** `Roaming::on_datagram` and `Roaming::challenge` compared only IP addresses, [so that hosts behind NAT do not get all their traffic twice](../decisions/real-networks.md). Peers heard the host, but answered only at the log's port, which was closed.

**Fix.** A peer that keeps hearing another port challenges the log's. After three challenges with no echo it challenges the new port too, and then sends to both. It goes on challenging the log's port, and an echo from there ends the copies. A host of 0.2.0 echoes like any other, so no message changes.

**Cost.** A peer that hears a host behind NAT for over 3 s sends it one small challenge in every 10 s. A host whose port has changed is found after up to 12 s by each peer that it keeps writing to. A peer that it never writes to cannot use it as a witness until `cordon host update`. A clone on the same IP address now takes over from an original that is down, as one on another address did before.

**Tests.** [`only_the_port_changes.py`](../../testing/known-bugs/cases/network/only_the_port_changes.py), and `a_new_port_is_used_only_while_the_logs_does_not_echo`, which has the clones and the count of challenges.
