# A request that the server's state makes harmless is blocked

Ids: servers-10. Open.

**How it shows.** A program has a confirmed bug that is reached only if a key is absent. One request sets the key. The next is harmless on that server, and the guard blocks it.

**Cause.** Every replay starts from the state that start-up left, where the request does trip the bug. The signature is genuine, and the same bytes would be an attack on a server that has just started.

**Why it cannot be fixed.** This is the converse of [servers-4](bug-exploit-behind-server-state.md). The guard lacks the server's state, and allowing such a request would allow the attack too.

**Test.** [`blocked_for_want_of_state.py`](../testing/known-bugs/cases/blocked_for_want_of_state.py). Run `testing/known-bugs/run servers-10`.
