# The slowest searches, and why OpenSSL's still misses 300 ms

A search looks for a fault with hundreds of reads joined before it plays them one by one, and a patient search reuses the hasty one's misses. Those help only the rare attack that a server reads in thousands of pieces. An ordinary search of OpenSSL is no faster than it was.

All times are from `examples/search` on four cores of a loaded machine, so they vary by a third. The counts do not depend on load.

## The outliers

We recorded 25 variants of each of Redis's five bugs and four of each of OpenSSL's, with the seed 77, and searched each with ecf1c936.

| Variants | ms | Why |
|---|---|---|
| Redis's `long-float`, all 25 | 32 to 132 | 16 to 89 trials. None fell back to ordinary forks |
| Redis's slowest | 891 to 1,262 | A `deleted-consumer` whose evidence has 35 KB. It takes 400 trials |
| Redis's next | 529 to 650 | A `range-past-end` with only 130 trials, of 12 ms each |
| 18 of OpenSSL's 20 | 140 to 552 | 187 to 492 trials |
| The other two | 2,131 and 5,277 | Their hellos come in records of 33 bytes, so the server makes over a thousand reads |

**The search that took 1,073 ms [at 40,000 hosts](../runs/real-path-with-ready-rewinders.md) was probably on a starved machine.** Its evidence had 220 bytes, and variants of that size take about 20 trials. The steps around it were as slow: the report took 19 ms for the usual 1.3, the recording 30 for 3, and witnessing 250 for 25. Two machines lost 70% of their time then. The lab does not record the detector's machine, so this is not proved.

## What each change gains

The two columns are those two attacks on OpenSSL. A pair of times is from two runs in turn.

| Change | `stale-responders` | `unknown-psk-mode` |
|---|---|---|
| First fragments are dropped only near a stretch of needed bytes, together with the first fixes for leaks | 1,461 trials become 730 | The same |
| Joined reads are tried first | 2,498 and 2,547 ms become 1,985 and 2,099 | 1,094 and 1,214 ms become 921 and 972 |
| A patient search reuses the hasty one's misses. That had waited for a verdict of "clean", which a trial hardly ever gets | 68 forks become 49 | It has no patient search |
| [Longer headers of silent requests](../bugs/silent-request-with-a-checksum.md) | **730 trials become 1,521** | The same |

So the last fix for a leak took back all the trials that the first change had saved. The other 18 variants take as many trials as before.

## What failed, or was not built

| Option | Result |
|---|---|
| Play a long connection's tails in parallel | Built as 335038f7, and taken back. It saved about 70 ms of 870 for one variant in ten. An attack that the second tail finds would wait for all the others |
| Overlap the check in forks with the last step | Not built. The check took 17 ms of 176, and the last step leaves no core idle |
| Fewer trials for each needed byte | Not built. The first round tries about 80 likely bytes or groups, and the last step must try each needed one again |

## What stands in the way

OpenSSL's worst bug took 436 to 507 ms for eight hosts, and we did not time that again. It needs half its trials, or trials at half their cost.

A trial plays for 0.9 ms, and takes about 2.5 ms of processor in all. By `perf`, about 30% of that puts memory back. The rewinder reads 47,000 entries of the page map to find some 480 pages that have changed. We know of no cheaper call that says which pages are still shared, and to save all of that would not be enough.
