# What an armed server costs, and where

With 32 signatures, nginx went from 0.53 of a plain build's speed to 0.60, and Redis from 0.66 to 0.70. Nearly all the gain came from the handling of freed blocks.
Redis misses its target of 0.80, since every function is still checked and logged. One signature that watches nothing already leaves it at 0.82.

## Measuring

The benchmark used to run each setup by itself, and its rounds varied by 10 to 20%. All setups now run at once, and take turns of 100 ms on one core. `--rivals` adds other builds.
It read 0.53 on a busy machine for the nginx that had read 0.44 to 0.47 on an idle one, so do not compare this page with older figures.

The figures are requests for each second of the server's processor time, as a share of the plain build's, on a busy machine. Two copies of one build differed by up to 0.02.
The times for each request come from `perf` samples, since the machine counts no instructions. "Draws" are the benchmark's seeds, from 1.

## The floor

We took parts away, and measured what was left. The rows without checks or the log are only experiments.

| Build | nginx | Redis |
|---|---|---|
| Dormant | 0.92 | 0.96 |
| No signature for a use after free, no inline checks and no inline log | 0.75 | |
| The same, with the log | 0.70 | |
| The same, with the checks instead | 0.67 | |
| Everything, with one signature that watches nothing | 0.69 | 0.82 |
| Everything, with only the signatures for overruns | 0.64 | 0.77 |
| All 32 | 0.53 | 0.67 |

We had guessed that the inline checks were most of the cost. They and the log are 4.5 of nginx's 22 µs of overhead, and the signatures for uses after free were 11.
Most of that time is spent waiting for the caches and the TLB.

## What each change gained

Different rows are from different runs, so they do not add up.

| Change | Gain |
|---|---|
| Begin a sweep late and run it four times as fast, which halves their number, and do not branch on each word | Redis 0.69 to 0.71 |
| Work out a pointer's shadow once between calls | 1% less checked code. Its speed is within the noise |
| Stagger the regions by pages. At strides of 64 GB, their first pages shared the TLB's sets | Within the noise on nginx |
| Take the quarantine's lock once for 24 blocks, and fetch those that will leave the brief one | With the three above, Redis 0.69 to 0.78. Later runs of that build gave 0.73 and 0.75. Reusing a slot fell from 207 to 44 ns a request |
| Let the busiest one-way size go on when long-lived blocks of other sizes have filled the limit, with longer runs | nginx's draw 2, which had fallen back on sweeps, 0.47 to 0.55 |
| Runs of 2 MB for that size, with their shadow's pages moved too | System calls 1.7 to 0.6 µs a request, in two runs with different draws |
| Move a retired run's pages straight to the next run, which empties the TLB once and not twice | nginx 0.01, on average over four draws |
| Look for stand-ins only in regions that pools carve, fetch more ahead, and make the filter of sites larger | nginx 0.01 |
| Spare named sites a search, log no long store to a fresh block, and take no lock for a full size | Together, nginx 0.56 to 0.57, and nothing on Redis |
| Shorter code to log a store and to return, and leave a frame without reading its shadow | Within the noise. Leaving frames fell from 0.3 to 0.2 µs a request |

| Change | Memory or arming |
|---|---|
| Less spare room in large annexes, and 1 MB of shared marks | nginx 2 MB less |
| Resumed copies in a section of their own. They are half of the checked code | 1 to 2 MB less on each |
| Scan 16 bits of each site's key when arming | Redis 0.9 to 0.6 ms |
| Fetch annexes ahead when arming | nginx 1.0 to 0.6 ms |
| Map dense shadow in one call | Redis 0.9 to 0.8 ms |

All of it together, against d5584f17, in five draws of 1.5 s. Runs of 4 s gave Redis 0.75 on the first two draws.

| | nginx before | After | Redis before | After |
|---|---|---|---|---|
| Dormant | 0.92 | 0.93 | 0.97 | 0.97 |
| 32 signatures: median, range | 0.53, 0.48–0.61 | 0.60, 0.58–0.69 | 0.66, 0.65–0.71 | 0.70, 0.68–0.75 |
| The same with no hook | | | | 0.71, 0.68–0.72 |
| Most memory, MB | 78 | 71 | 70 | 69 |
| Arming, ms: median, worst | 5.2, 8.5 | 3.4, 6.6 | 3.8, 5.1 | 3.4, 4.6 |

A second run, of three draws of 3 s with every setup, gave nginx 0.89 dormant and 0.60 armed, and Redis 0.98 and 0.73. Their worst arming took 7.5 and 10 ms. As detectors they had 0.35 and 0.58, in 85 and 68 MB.

Afterwards the trials of nginx and Redis let none of 700 variants through, and blocked none of 1,000 legitimate inputs. Under 12,500 attacks, they lost no worker and none of 625,000 other requests.

## On an idle machine

These are shares of the plain build's requests a second, for three runs of three rounds. The earlier ranges are from before the servers took short turns, and the two commits did not run in turn.

| | nginx, 4e21cf79 | e2c5e111 | Redis, 4e21cf79 | e2c5e111 |
|---|---|---|---|---|
| No signature | 0.88 to 0.90 | 0.93, 0.89, 0.93 | 0.92 to 1.07 | 0.95, 0.96, 0.99 |
| 32 signatures | 0.44 to 0.47 | 0.56, 0.54, 0.54 | 0.68 to 0.75 | 0.74, 0.74, 0.75 |
| ... peak MB | 78 | 72 | 68 | 66 |

## What failed

| Tried | Result |
|---|---|
| Log a store by a call of 9 bytes, in place of 54 inline | 0.63 against 0.63. The time only moved into the callee |
| A one-way quarantine of 64 KB, not copying uninitialised pool blocks, or flushing freed blocks from the cache | Within 0.01, or worse. The first two are unsafe anyway |
| Huge pages for full stretches of the heap | 0.01 to 0.02 on nginx, dormant or armed, but 17 MB more, and `malloc` could wait for the kernel to compact memory |
| Finding older blocks without branches when arming | 1.45 ms, against 0.9 to 1.3 |
| A separate limit for the other one-way sizes | Up to 6 MB more on Redis |
| Long runs, at first | Nothing. A test for addresses that had come round retired the short runs in pieces, so their pages were never reused |

## What is left

- **Redis, armed,** has 3.0 to 3.9 µs of overhead, where 0.80 allows 2.3. Of the 3.0, checked code is 0.8, freed blocks 0.7 and closer looks 0.4. Another 0.2 is that glibc puts a key beside its entry. No other part is over 0.12.
- **nginx, dormant,** has about 1.5 µs, where 0.95 allows 1.0. Most of it is [the stand-ins for pool blocks](annexes-and-gaps.md), without which older blocks are not covered.
- **Memory** is over the limit by 1 to 4 MB on some draws in which the server starts armed, since its long-lived named blocks are then padded. The recorder takes 6 MB.
- **Arming** grows with the older blocks that need marks, which take about 2 ms in either server. Giving every access a closer look while they are marked in slices would bound it. [That came later](armed-structure.md).
