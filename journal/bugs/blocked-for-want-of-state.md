# A request that the server's state makes harmless is blocked

Ids: servers-10. Fixed.

A server under `cordon run` gets this right, and the proxy is gone. For `check` it is [a stated limit](../../docs/signatures.md#asking-the-guard). The rest of this file describes the time before that.

**How it shows.** A program has a confirmed bug that is reached only if a key is absent. One request sets the key. The next is harmless on that server, and the guard blocks it.

**Cause.** Every replay starts from the state that start-up left, where the request does trip the bug. The signature is genuine, and the same bytes would be an attack on a server that has just started.

**Why it cannot be fixed.** This is the converse of [servers-4](exploit-behind-server-state.md). The guard lacks the server's state, and allowing such a request would allow the attack too.

Two ways to give the guard that state were worked through, and neither was built, since each fails on the test's own program.

- **Replay each request on the state that the earlier ones left.** The guard sees requests, but not whether the server ran them or has restarted. Take two histories: `SET k` and then the request, with and without a restart of the server in between. The guard sees the same bytes in both, and must allow one and block the other.
  An attacker can cause the second, by making the server drop its `SET`. So this would trade a refused request for a confirmed exploit with a plain `allow`.
- **Answer `unchecked` if the path to the fault read a variable that another request can write.** That holds for nearly every attack on a real server, since its allocator and its tables are such variables. No signature would then block anything under `--fail open`, and `--fail closed` would still refuse this request.

A service whose state belongs to one connection is not affected, if it uses `session = true`.

**Test.** [`blocked_for_want_of_state.py`](../../testing/known-bugs/cases/servers/blocked_for_want_of_state.py). Run `testing/known-bugs/run servers-10`.
