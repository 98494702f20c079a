# The status gave a worker's id for a daemon with many workers

Ids: clients-35. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** With 96 workers, `pid` was a worker's in every start.

**Cause.** The list of a server's processes holds the newest 64, and the workers pushed their master out.

**Fix.** A process renews its own place at each fork, and the sidecar goes up from a worker to any parent that is in the list.

**Test.** [`daemon_with_many_workers.py`](../../testing/known-bugs/cases/arming/daemon_with_many_workers.py).
