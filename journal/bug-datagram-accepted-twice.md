# A stranger makes a searching host accept a datagram twice

Ids: network-11. Open.

**How it shows.** The stranger answered the host's search with a real peer's id, and a key that began with the same four bytes as that peer's. A recorded
datagram was then accepted again. Answers with new ids added 35 bytes each, with no limit.

**Cause.** Peers that a search finds share the cache and the timestamp floors of enrolled peers, under the id that they claim. Floors are kept by id and four
bytes of the key, and are overwritten.

**The fix to try.** Keep such peers in a small table of their own, with no floors. Keep floors by the whole key's hash, and only ever raise them.

**Test.** [`datagram_accepted_twice.py`](../testing/known-bugs/cases/datagram_accepted_twice.py), which does not measure the memory. Run `testing/known-bugs/run
network-11`.
