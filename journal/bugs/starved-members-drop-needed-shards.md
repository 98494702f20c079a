# Starved members drop shards that they need

Ids: stress-32. Fixed.

**Found by** an independent test of [the fix for long messages](long-message-never-arrives.md) and of [queues bounded in time](../decisions/queues-bounded-in-time.md). It is a regression since 0.2.0.

**How it shows.** Members ran for 1 to 4 ms in each 300 to 500. Large exploits then took more time and traffic than in 0.2.0, in 8 pairs of 8. They were always confirmed where the test waited 80 s. With members that ran for 5% of the time, the traffic did not differ.

| Two runs each | 0.2.0 | b2c3c51d |
|---|---|---|
| Four exploits of 1 MB | 16 and 18 s; 66 and 73 MB | 38 and 40 s; 175 and 170 MB |
| One of 4 MB | 9 and 11 s; 57 and 62 MB | 15 and 18 s; 131 and 150 MB |

**Cause.** `drop_before` in `net/stale.rs` (5f736bdd) drops by age alone. A long message's shards arrive together, so after 1 s all the unread ones go. Nothing supersedes them, so they are sent again (a6269a2e). One exploit added 3,033 to the packets dropped for overload.

**Fix.** Dropping stops at a full datagram, which is read as usual. Only its size shows before it is decrypted. The case then sent 15 copies in one run, as 0.2.0 does. The rest of the dropping stays, since without it [recovery from any overload grows with its length](starved-members.md).

**Cost.** A member that recovers must still read its socket's backlog of large messages.

**Test.** `testing/known-bugs/run stress-32`.
