# A host whose port alone changes stays isolated

Ids: record-221. Open.

An independent test of the promises found it. NAT gave a running host another outer port at the same IP address. 36 s later the host still said `isolated`, and lacked a new signature. A host whose IP address changed too found the fleet by itself. 0.2.0 does the same. `cordon host update NAME --address IP:PORT` mends it.

**Cause.** `Roaming::on_datagram` and `Roaming::challenge` compare only IP addresses, [so that hosts behind NAT do not get all their traffic twice](../decisions/real-networks.md). Peers hear the host, but answer only at the log's port, which is closed.

**What would fix it.** A peer could challenge the new port once the host has failed to echo a challenge at the log's.

**Test.** [`only_the_port_changes.py`](../../testing/known-bugs/cases/network/only_the_port_changes.py).
