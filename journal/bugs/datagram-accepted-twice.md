# A stranger made a searching host accept a datagram twice

Ids: network-11. Fixed.

**How it showed.** The stranger answered the host's search with a real peer's id, and a key that began with the same four bytes as that peer's. A recorded
datagram was then accepted again. Answers with new ids added 35 bytes each, with no limit.

**Cause.** Peers that a search finds share the cache and the timestamp floors of enrolled peers, under the id that they claim. Floors are kept by id and four
bytes of the key, and are overwritten.

**Fix.** Floors are kept by 16 bytes of the key, and are only ever raised. Those of peers that were heard only through a search are in a table of their
own, which keeps the latest 1,024. A stranger can flush that table, or claim another encoding of a peer's key, and so have a datagram taken again under a
provisional id. That gives it nothing, since it may send what it likes under such an id. Under the sender's own id a datagram is taken once.

**Test.** [`datagram_accepted_twice.py`](../../testing/known-bugs/cases/network/datagram_accepted_twice.py), which does not measure the memory. Run `testing/known-bugs/run
network-11`. Two tests in `crates/protocol/link/src/tests.rs` cover the floor and the memory.

**Cost.** 12 more bytes for each evicted peer, and the table of 1,024.
