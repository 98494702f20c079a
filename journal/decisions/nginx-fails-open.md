# Failing open in nginx

`guarded.conf` fails open through `error_page`, and only if nginx could send the proxy no byte of the request. It used to list the application as a `backup` server. That let requests past a running proxy.

**The problem.** nginx tries a backup after any error. The proxy closes a kept-alive connection whenever the application closes its own, and nginx may have just sent a request on it.
With an application that closed after 2 ms, 92 of 3,000 attacks reached it unchecked.

| Option | Result |
|---|---|
| Drop `keepalive` when failing open | None of 3,000 arrived. But any other connection that a running proxy closes unanswered would still lead to the backup, and each request costs a connection |
| Test `$upstream_connect_time` | Not tried. We could not tell that it is unset for every refused connection |
| Test `$upstream_bytes_sent` of the last try | Chosen. It keeps `keepalive`, and covers both kinds of close |

A request that nginx may not repeat, such as a POST, gets 502 if it meets a closing connection. That was already so when failing closed.
The transcript `nginx.md` has a stand-in for the proxy that closes connections in both ways.
