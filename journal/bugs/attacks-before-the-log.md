# An agent with an empty `data` threw away its servers' attacks

Ids: clients-7. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** Attacks that a sidecar handed over before its host had caught up got no record.

**Cause.** A record names a build, and the host's log did not have the service yet.

**Fix.** The agent keeps a server's first 256 such counts, and records them at that sidecar's first message after the log has the service. Their log lines are not delayed. Such a record does not say how the attack was contained.

**Test.** [`attacks_before_the_log.py`](../../testing/known-bugs/cases/arming/attacks_before_the_log.py).
