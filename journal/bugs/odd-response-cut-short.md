# A response with an unusual header was cut short

Ids: proxy-10. Fixed.

**How it showed.** A response with the header `X-Size(bytes)` came whole from nginx, and was cut short through the proxy.

**Cause.** When it could not find a response's end, the proxy half-closed the server's connection at once, and nginx takes that for the client's departure.

**Fix.** It half-closes only once the client has closed or sent more.

**Test.** `the_server_s_connection_stays_open_during_a_response_that_is_not_strictly_http` in `crates/daemon/proxy/src/tests.rs`.

**Cost.** None.
