# An agent with an empty `data` threw away its servers' attacks

Ids: clients-7, clients-66. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** Attacks that a sidecar handed over before its host had caught up got no record.

**Cause.** A record names a build, and the host's log did not have the service yet.

**Fix.** The agent keeps up to 4,096 such counts, and records them once the log has the service. At first they waited with their sidecar's connection, and a test of that fix lost them by ending the server (clients-66). Their log lines are not delayed. Such a record does not say how the attack was contained.

**Test.** [`attacks_before_the_log.py`](../../testing/known-bugs/cases/arming/attacks_before_the_log.py).
