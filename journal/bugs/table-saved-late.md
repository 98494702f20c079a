# A server can start with an old table

Ids: K16. Open.

**Found by** a review of the journal's recorded limits.

**How it showed.** A server that starts after its agent was killed can lack a signature that the host had enforced.

**Cause.** An agent that has seen no server saves new signatures up to a minute late, so that hosts which share a disk do not hold up the members' syncs. A start also goes ahead after 5 s with no firm table, and the API shows a revocation up to 100 ms before its table is safe from a crash.

**Left to try.** Write the file at once, and put off only its sync.

**Test.** [`table_saved_late.py`](../../testing/known-bugs/cases/arming/table_saved_late.py).
