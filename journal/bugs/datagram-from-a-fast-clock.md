# A restarted host accepted a datagram twice if its sender's clock was ahead

Ids: network-14. Fixed. Ids: K41. Open.

**How it showed.** A sender's clock was 2 s ahead. The receiver accepted a datagram, restarted a second later, and accepted the recorded datagram again. With the clock half a second ahead it did not.
Each such datagram was accepted at most once for each restart. No wrong answer or lost data is known to follow.

**Cause.** A host kept no timestamps across a restart. It refused those from before its start, by its own clock.

**Fix.** A host notes how far ahead each peer's timestamps have been, rounded up to a power of two, and saves that in `keys/fast-clocks`. At a start it refuses that peer's timestamps up to the start plus that lead.
The lead then becomes a fixed ceiling, which lapses once the clock has passed it. A steady clock causes one write in a run, and a liar at most 44. No message changes.

At first the note was written after the message had been acted on, so a crash in between forgot it. Now the message waits until the note is durable, or until the host's clock has passed its timestamp.
Only a peer that is further ahead than has been noted waits, for one write. With a failing key folder, its messages are late by its lead.

**Why the notes are still there.** We wanted to delete them. But a receiver that neither writes nor makes the sender prove freshness cannot tell a datagram that is sent again, just as its clock reaches the timestamp, from a new one.

| Option (reasoned) | Why not |
|---|---|
| Each datagram names a random number that its receiver drew at its start (RFC 8446, section 8) | It closes everything, but adds a round trip to every first contact, of which an outbreak has [three in a row](../decisions/replays.md). In virtual time that was up to 75 ms. After a restart, each silent neighbour would also lose its next push |
| Refuse timestamps over a fixed allowance ahead, and count the start as that much later | It needs no file. But a small allowance costs a host whose clock is a second out its first datagram to or from every peer, during an outbreak. A large one costs every restarted host the same, for that long |
| **Wait for the note** | Chosen. No clock adds a round trip |

**The receiver's own clock.** If that is set back across a restart, the host has the disk and the clock that it had before it accepted a datagram. We first wrote that only a round trip, or a write before every first contact, could fix this.
That was wrong: the disk can hold a bound that was written in advance.

| Option (reasoned) | Why, or why not |
|---|---|
| Save the clock now and then | It misses the datagrams since the last write |
| Save a ceiling a minute ahead | Sound, but after every restart of the agent each peer would lose its first datagram |
| The same, of the host's own clock alone | One wrong jump forward would cost those datagrams for as long as the jump |
| **A ceiling on the lesser of the clock and the accepted timestamps, and the clock's lead over the machine's uptime** | Chosen. Within one boot the uptime gives the exact bound, so a restart costs nothing. Only a reboot falls back on the ceiling |

It takes one write in 50 s. After a reboot that took under a minute, each peer loses its first datagram for the rest of that minute. A host that *started* with its clock far ahead has raised its peers' timestamps, and keeps that floor. It warns, and names the file to delete.
Messages wait at most 100 ms for a write that is overdue, since a host with a failing disk must go on guarding. So a datagram can still come twice if that write has failed, or `keys` was restored, *and* the clock is set back.

**Cost.** One new file, of about 35 bytes for each peer that is ahead, with one write at a time. For up to the lead's length after a restart, such a peer loses its first datagram, as one whose clock is behind does.
A host whose own clock was behind takes all its peers to have been ahead. Once that clock is set, each of them can lose a datagram for up to twice that long after the next start.

**The argument, checked.** It does not show that no fix is possible. A receiver with no write and no clock must make the sender prove freshness, and the first option above does. That needs a new wire version, and a round trip at each first contact. It was not tried.

**Test.** [`datagram_from_a_fast_clock.py`](../../testing/known-bugs/cases/network/datagram_from_a_fast_clock.py). Run `testing/known-bugs/run network-14`.
Also `a_restarted_receiver_refuses_a_recorded_datagram_whatever_the_senders_clock` and the three tests after it, in `crates/protocol/link/src/tests.rs`. [`datagram_before_its_note.py`](../../testing/known-bugs/cases/network/datagram_before_its_note.py) kills a host that cannot write the note. It fails without the wait.
`a_receiver_whose_clock_is_set_back_across_a_restart_refuses_a_recorded_datagram` covers the receiver's clock, with a crash at each of 200 moments. K41's expected failure is [`datagram_after_the_clock_goes_back.py`](../../testing/known-bugs/cases/network/datagram_after_the_clock_goes_back.py).
