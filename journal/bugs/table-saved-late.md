# A server can start with an old table

Ids: K16. Fixed.

**Found by** a review of the journal's recorded limits.

**How it showed.** A server that starts after its agent was killed can lack a signature that the host had enforced.

**Cause.** An agent that has seen no server saves new signatures up to a minute late, so that hosts which share a disk do not hold up the members' syncs. A start also goes ahead after 5 s with no firm table, and the API shows a revocation up to 100 ms before its table is safe from a crash.

**Fix.** The note beside the socket, which held only revocations, now also has the signatures that the saved table lacks. It is written at once, with no sync. We did not write the saved table itself that way, because a power cut could then leave it empty.

**The limit.** A power cut takes the note too. If the agent then fails to start, a host that has run no server since the agent's last start can lack a minute's signatures. `cordon run` says that it starts with no agent, and that host is not healthy.

**Cost.** In a fleet with a real server, every host makes a table and writes a small file for new signatures, at most ten times a second.

**Test.** [`table_saved_late.py`](../../testing/known-bugs/cases/arming/table_saved_late.py).
