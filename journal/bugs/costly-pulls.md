# One host stopped confirmation by asking members for old blocks

Ids: network-2. Fixed.

**How it showed.** One enrolled host asked each member for the log's first page a thousand times a second. A real attack was then blocked after
7 to 20 s, or not at all.

**Cause.** An answer was charged only for the bytes that were sent. A page of covered blocks is small, but takes up to 9 ms to read, on the
engine's thread. That was longer than it was charged, so the limiter never refused one.

**Fix.** The shell reports the processor time that each answer took, also when it found nothing, and the peer is charged a multiple of it.
A member spends at most an eighth of its time on reading for ordinary hosts, and another eighth on all members and operators together.
The read still runs on the engine's thread, where one page delays other work by those 9 ms at most.

**Test.** `pulls_for_pages_that_are_slow_to_read_leave_a_member_most_of_its_time`.

**Cost.** After a burst, a member serves about 14 of the slowest pages a second to ordinary hosts, and any other host about 37. Each such page
holds up to 3,000 signatures.
