# A restarted host accepted a datagram twice if its sender's clock was ahead

Ids: network-14. Partly fixed.

**How it showed.** A sender's clock was 2 s ahead. The receiver accepted a datagram, restarted a second later, and accepted the recorded datagram again. With the clock half a second ahead it did not.
Each such datagram was accepted at most once for each restart. No wrong answer or lost data is known to follow.

**Cause.** A host kept no timestamps across a restart. It refused those from before its start, by its own clock.

**Fix.** A host notes how far ahead each peer's timestamps have been, rounded up to a power of two, and saves that in `keys/fast-clocks`. At a start it refuses that peer's timestamps up to the start plus that lead.
The lead then becomes a fixed ceiling, which lapses once the clock has passed it. A steady clock causes one write in a run, and a liar at most 44. No message changes.

**What remains.** The note is written after the datagram has been accepted: at once, or a second or two later if another was just written. A crash in between forgets that the peer was ahead, or further ahead than before.
Waiting for the write would lose the first message of every such peer, and make a host with a stuck disk deaf to them. Nor does the note help if the host's own clock is set back, or for a peer that only discovery has found.

No rule about timestamps alone can close this, as long as a host must hear peers whose clocks are ahead by any amount. A datagram that is sent again just as the receiver's clock reaches its timestamp looks like a new one from a correct clock.
So the receiver must either write before it accepts, or make the sender prove that the datagram is new.
A fixed limit on the lead would need neither, but it would cut off every host whose clock is further out, and would not help if the receiver's clock is set back.

The complete fix is to have each datagram name a random number that its receiver drew at its start (RFC 8446, section 8). That adds a round trip to every first contact, of which an outbreak has
[three in a row](replays.md), and senders must keep their messages until then. In virtual time, a round trip before each first contact
added at most 75 ms to eight outbreaks with silent or lying hosts, so the deadlines would probably hold. But it changes every datagram, and every program and test rig that sends one, and it has not been built.

**Cost.** One new file, of about 35 bytes for each peer that is ahead, written at most once a second. For up to the lead's length after a restart, such a peer loses its first datagram, as one whose clock is behind does.
A host whose own clock was behind takes all its peers to have been ahead. Once that clock is set, each of them can lose a datagram for up to twice that long after the next start.

**Test.** [`datagram_from_a_fast_clock.py`](../testing/known-bugs/cases/datagram_from_a_fast_clock.py). Run `testing/known-bugs/run network-14`.
Also `a_restarted_receiver_refuses_a_recorded_datagram_whatever_the_senders_clock` and the three tests after it, in `crates/protocol/link/src/tests.rs`. What remains is in that file's module `known_bugs`, and is expected to fail.
