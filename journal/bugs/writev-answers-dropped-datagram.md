# `writev` answers a stopped datagram

Ids: undo-266. Fixed.

**Found by** reading, after a lead about `write` and `sendmmsg`.

**How it showed.** An overrun in a datagram ran on, and the server answered it by `writev` on a connected socket.

**Cause.** Its stand-in lacked the test by which the others leave out the reply to a dropped datagram.

**The fix.** It has that test.

**Test.** `a_dropped_datagram_gets_no_reply_in_parts`, in `containment/calls.c`.
