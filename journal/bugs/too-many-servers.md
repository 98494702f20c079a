# A user's 129th server got no signatures, and the status said protected

Ids: clients-4. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** With 132 servers, a confirmed exploit worked on four.

**Cause.** The agent dropped the connection, and counted only the servers that were linked.

**Fix.** A sidecar that its agent keeps refusing follows the saved table. The census counts the refused servers of a build as one that is not armed, because they report nothing.

**Test.** [`too_many_servers.py`](../../testing/known-bugs/cases/arming/too_many_servers.py). Also `a_server_that_its_agent_has_no_room_for_follows_the_saved_table`, in `crates/tools/cordon/tests/sidecar`.
