# A host whose clock was behind forgot the corrections

Ids: network-26. Fixed.

**How it showed.** In a test of the link, a sender's clock was behind the time at which its peer had started. The peer left the sender's cache, and then refused every datagram from it.
By the code, a search for witnesses does that: it asks 544 hosts at a time, and the cache holds 384. So such a detector could never reach most of the hosts that it searched. That was not run on real processes.

**Cause.** A [clock notice](../decisions/replays.md) was remembered only in the cache, and one from a peer that was no longer cached had no effect.

**Fix.** The link keeps the corrected timestamp of each enrolled peer that leaves its cache. A clock that is behind now costs one datagram to each peer, until either host restarts.

**Cost.** 28 bytes, plus the map's overhead, for each peer that has sent a notice. A search by such a host still needs a second pass over the fleet, since its first datagram to each host is lost.

**Test.** `a_clock_that_is_behind_costs_one_datagram_however_often_the_peer_leaves_the_cache`, in `crates/protocol/link/src/tests.rs`.
