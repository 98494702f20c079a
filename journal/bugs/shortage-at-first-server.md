# A brief shortage cut an agent off from all its servers

Ids: clients-37. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** The agent lacked descriptors as its first server connected, and no server ever got a signature from it.

**Cause.** The servers' thread was started once, and a failure dropped the listener.

**Fix.** The thread gets copies of the sockets, and the agent tries until it has started.

**Test.** [`shortage_at_first_server.py`](../../testing/known-bugs/cases/arming/shortage_at_first_server.py).
