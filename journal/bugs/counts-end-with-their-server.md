# Attacks that were stopped while the agent was down are lost if the server restarts

Ids: clients-5. Partly fixed. Ids: K25. Partly fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** A server stopped three attacks, and was restarted. Its agent returned half a second later, and had no record of them.

**Cause.** The sidecar outlived its server for reports, but not for counts.

**Fix.** It now does so for both. It stays for 30 s at most, or 2 s after SIGTERM, so it also leaves the counts in a file in `/dev/shm`. The next sidecar of that service and user sends them when it reaches the agent. A lock keeps the two from both sending them.

**What is left.** The counts wait until that service runs again. They are lost at a reboot, with a container's own `/dev/shm`, or if 64 such files wait already. A folder that the agent reads would close some of that, but it would let any server fill the agent's disk, and containers mount the agent's folder read-only. That was not built.

K25 is the rest of this kind. A killed agent lost its last 2 s of records, and the counts that no operator had asked for. It now copies both at once to files that it overwrites in place, which reach only the page cache. It still loses what it had yet to write, or a copy that the kill cuts short, and a dead sidecar loses its reports. Attacks can also be [counted twice](attack-counted-again.md).

**Test.** `what_a_server_stopped_reaches_an_agent_that_starts_after_its_end`, in `crates/tools/cordon/tests/sidecar`. `records_of_a_killed_agent.py` has the killed agent, and `attacks_reach_the_next_sidecar.py` and `lingering_sidecar_counts_once.py` the file. The rest has an expected failure, [`attacks_end_with_their_sidecar.py`](../../testing/known-bugs/cases/arming/attacks_end_with_their_sidecar.py).
