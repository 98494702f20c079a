# A restarted host accepts a datagram twice if its sender's clock is ahead

Ids: network-14. Open.

**How it shows.** A sender's clock was 2 s ahead. The receiver accepted a datagram, restarted a second later, and accepted the recorded datagram again. With the clock half a second ahead it did not.
Each such datagram is accepted at most once for each restart. No wrong answer or lost data is known to follow.

**Cause.** A host keeps no timestamps across a restart. It refuses those from before its start, by its own clock.

**Why no small fix is complete.** A new process cannot tell a recorded first datagram from a new one, unless it trusts the clocks or its disk, or the datagram names something that the process chose (RFC 8446, section 8).
Refusing timestamps from the future makes a host with a wrong clock lose its first message from every peer. Saving them puts a write before such a datagram. Both fail if the receiver's own clock is set back while it is down.

**The fix to try.** Have each datagram name a random number that its receiver drew at its start. That is complete, but adds a round trip to every first contact, of which an outbreak has
[three in a row](replays.md), and senders must keep their messages until then. In virtual time, a round trip before each first contact
added at most 75 ms to eight outbreaks with silent or lying hosts, so the deadlines would probably hold. But it changes every datagram, and every program and test rig that sends one, and it has not been built.

Two smaller fixes were designed and left out. Saving each peer's timestamp when it is ahead lets one liar make every host write without a pause, and still misses the last datagrams before a crash.
Saving only how far each peer is ahead is rare, but one start with a wrong clock would then cost a datagram from every peer after each later restart.

**Test.** The module `known_bugs` in `crates/protocol/link/src/tests.rs`.
