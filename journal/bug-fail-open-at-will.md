# With `--fail open`, a client could pass an exploit in spite of `block_unchecked`

Ids: proxy-7, proxy-11. Fixed.

**How it showed.** A confirmed exploit reached the server with a false `Content-Encoding`, or just after 200 costly requests. The other way round, a service that only observed had a session closed because its history had been dropped.

**Cause.** The proxy decided `compressed`, `no_answer`, `tunnel` and `no_history` by `--fail` alone, without knowing the service's policy, and did not check a body that claimed to be compressed.

**Fix.** It always checks the raw body. For those four reasons it asks the agent what the service does with a request that was not replayed. That call waits for no replay, so `--fail` alone decides only if the agent is really down.
`--fail open` without `block_unchecked` still passes what cannot be checked, which is what it asks for.

**Test.** `proxy_fails_open_at_will.py` and `observed_session_closed.py` in `testing/known-bugs/cases`.

**Cost.** The API has one more call. It is made during the last second of a late check, since making it afterwards broke the limit of 2 s. A tunnel is refused by `--fail closed` even while the service only observes.
