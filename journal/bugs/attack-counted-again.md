# One attack counted as several

Ids: contain-7. Fixed.

**How it showed.** 40 attacks on gearmand counted as 70: its three overruns once each, and its use after free four times. 20 attacks on nginx's password bug counted as 31.

**Causes.** The thread that runs gearmand's commands reads no socket, so it has no client to drop. The freed block is kept out of use, the request runs on, and each later access counted.
nginx trips its bug while it logs a request that it has answered. The server then runs shorter parts of the input again, to find the part that was answered, and each run that reached the bug counted.

**Fix.** A thread with no client remembers the freed block that it last let a request use, and does not count another use of it. Nor does a fault count in a repeated run. gearmand's 40 then counted as 40, and nginx's 20 as 20.
At first only the search itself was left out, and nginx still counted 31: its fault came again after the last run had ended.

**The limit.** Nothing marks where one request ends on such a thread, or in a later turn of an event loop. Two attacks in a row on one freed block count as one, and an attack on several objects counts at each change of object.
500 attacks on Redis's `stale-name`, each behind a `BLPOP`, counted as 1,862. Such records name no client.

**Test.** `testing/known-bugs/cases/servers/attack_counts_once.py`.
