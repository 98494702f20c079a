# The request after a response with an unusual header was dropped

Ids: proxy-19. Fixed.

**How it showed.** A server sent a header such as `X-Size(bytes)`, a folded one, or lines that end in a bare LF. The client's next request on that connection never reached the server, and the connection closed.

**Cause.** The proxy read a response's head as strictly as a request's, and so could not find the response's end. Since [proxy-10](odd-response-cut-short.md) it keeps such a connection open, so the client uses it again.

**Fix.** It reads a response's head as leniently as clients do.

**Test.** `the_request_after_a_response_with_an_unusual_head_is_served` in `crates/daemon/proxy/src/tests.rs`.

**Cost.** None. A response whose end really is in doubt, such as one with two lengths, is still the last on its connection.
