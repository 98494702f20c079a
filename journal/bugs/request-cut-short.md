# A client could have the proxy deliver only the start of a checked request

Ids: proxy-1. Fixed.

**How it showed.** A client sent 15 MB of valid JSON and reset its connection. The server got the first few megabytes and then an ordinary end of stream, and those bytes trip a confirmed bug.

**Cause.** Sending the request and relaying the reply were two arms of one `select!`, so whatever ended the reply dropped the send: a client that had gone, an early response, or an eviction.

**Fix.** The server's connection owns the request that is going out. If the connection's task ends first, another task sends the rest and discards the replies, and is counted against the proxy's limits.
A request counts as sent only once the kernel has none of it waiting. Until then the socket is set to reset when it closes, so a server that stalls for 60 s, or whose proxy is killed, sees an error.

**Test.** The first three tests in `crates/daemon/proxy/src/tests.rs`.

**Cost.** Three more system calls for each request. A server that refuses an upload early, and neither reads on nor closes, holds a slot for 60 s.
