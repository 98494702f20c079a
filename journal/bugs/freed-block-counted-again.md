# One use after free counted as several attacks

Ids: contain-7. Fixed.

**How it showed.** 40 attacks on gearmand counted as 70. With five for each of its four bugs, the three overruns counted five times each, and the use after free 20 times.

**Cause.** The thread that runs gearmand's commands reads no socket, so it has no client to drop. The freed block is kept out of use, the request runs on, and each of four later accesses counted.

**Fix.** A thread with no client remembers the freed block that it last let a request use, and does not count another use of it. GEARMAND

**Cost.** Two attacks in a row count as one if they use the same freed block on such a thread. An attack that takes turns among two freed blocks still counts at each turn.

**Test.** `testing/known-bugs/cases/servers/freed_block_counts_once.py`.
