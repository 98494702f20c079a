# With `--fail open`, a client could pass an exploit in spite of `block_unchecked`

Ids: proxy-7, proxy-11. Fixed.

**How it showed.** A confirmed exploit reached the server with a false `Content-Encoding`, or just after 200 costly requests. The other way round, a service that only observed had a session closed because its history had been dropped.

**Cause.** The proxy decided `compressed`, `no_answer`, `tunnel` and `no_history` by `--fail` alone, without knowing the service's policy, and did not check a body that claimed to be compressed.

**Fix.** It always checks the raw body. For those four reasons it asks the agent what the service does with a request that was not replayed. That call waits for no replay, so `--fail` alone decides only if the agent is really down.
`--fail open` without `block_unchecked` still passes what cannot be checked, which is what it asks for.
The first fix made that call on the proxy's one thread. 300 connections that sent one-byte chunks slowed the thread until the call timed out, and the exploit passed again. The call now has a thread of its own.
The policy also decides if the agent gave up on a check because the proxy stalled while sending it.

**Test.** `a_busy_proxy_does_not_take_its_agent_to_be_down` and the test after it in `crates/daemon/proxy/src/tests.rs`.
`proxy_fails_open_at_will.py`, `proxy_flooded_fails_open.py`, `proxy_policy_without_lease.py` and `observed_session_closed.py` in `testing/known-bugs/cases`.

**Cost.** The proxy has a second thread, and the API one more call. It is made during the last second of a late check, since making it afterwards broke the limit of 2 s. A tunnel is refused by `--fail closed` even while the service only observes.
