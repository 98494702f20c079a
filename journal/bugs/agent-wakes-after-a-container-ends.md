# A paused agent that wakes gets no records from a container that has ended

Ids: clients-410. Open.

**Found by** an independent test of [the fix for stuck agents](server-ends-beside-a-stuck-agent.md), which caused it.

**How it shows.** An agent is paused. A server with a `/dev/shm` of its own stops an attack, and ends. The agent wakes and a new server starts, but the attack is never logged. It is logged if the ended server shared the host's `/dev/shm`. Commit 97854cde logs it either way.

**Cause.** An ended server's sidecar no longer writes counts to an agent that has unread messages. It leaves them in a file in `/dev/shm`, which goes with the container.

**Why it is open.** Counts have no ids, so an agent that got both the message and the file would count each attack twice. Without that fix, all the records are lost when a stuck agent is killed.

**Test.** `testing/known-bugs/run clients-410`, an expected failure.
