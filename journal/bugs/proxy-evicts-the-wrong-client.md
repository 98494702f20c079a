# The proxy kept clients that had gone, and evicted ones that were being served

Ids: proxy-3, proxy-5, proxy-6. Fixed.

**How it showed.** Abandoned long polls or uploads kept every slot, and locked other clients out. Idle connections made the proxy close requests that were waiting for the server.
Idle clients on many addresses made an ordinary client evict itself.

**Cause.** The proxy noticed a client's departure only if no byte was buffered, and never during a check. One mark served both directions, and the server's first byte set it for good. The victim always came from the busiest address, however long others had been idle.

**Fix.** The proxy watches for a hang-up whatever is buffered, during a check too. A reply makes a connection evictable only while the client is slow to read it. Outside HTTP, a connection that may be waiting for a reply is the last of its address to go.
The victim has the greatest product of its address's use and its own idle time, and an IPv6 /64 is one address.
At first a connection that might be waiting for a reply never counted as idle, so outside HTTP one byte from each of many addresses still made a client evict itself. Its time now counts against its address.

**Test.** The last two tests in `crates/daemon/proxy/src/tests.rs`, and those in `connections.rs`.

**Cost.** Outside HTTP, a client that has waited long for a reply can be evicted before another address's idle one. A client that half-closes can be evicted while it waits. Clients that stay connected while the server streams to them now keep their slots, as long polls always did.
With `--request connection`, a client that has gone cannot be told from one that waits, so it keeps its slot until its check ends.
