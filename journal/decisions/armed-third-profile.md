# A third profile of armed servers

We tried to close the last gap to the targets for 32 signatures, and did not. Redis gained about 0.01 of a plain build's speed, and nginx nothing that we could measure.
Redis's checked code is 12% smaller.

The figures are requests for each second of processor time, as a share of the plain build's, [measured in turns](native-speed.md). The machine's load was 50 to 700, on 32 cores.
Two copies of one build differed by 0.008 to 0.012, so no change's speed is proven by itself. Times for each request come from `perf` samples on draws 1 to 6, and are steadier.

## Where the time goes

| µs a request, at aa2868e5 | Redis: plain, armed | nginx: plain, armed |
|---|---|---|
| The program's code | 2.0, 3.7 | 8.3, 16.0 |
| The runtime | 0, 3.1 | 0, 6.9 |
| The kernel | 10.1, 10.7 | 17.6, 21.2 |

Redis would have to lose 2.4 of its 5.5 µs of overhead. No function has more than 0.3. Single steps counted about 20,000 instructions in one of its armed requests, and 92,000 in one of nginx's.
Waiting for tags takes about 0.45 µs of Redis's time, the sweep 0.3, and the shadow of its keys 0.13.

## What we kept

| Change | Gain by itself, on Redis |
|---|---|
| Undo a small atomic addition from its action alone, with no entry in the log | Saving fell from 218 to 99 ns |
| One call for the neighbouring accesses of a test | Those closer looks fell from 294 to 269 ns |
| Tail calls in `cordon_check_access` | From 130 to 92 ns, less what moved to its callee |
| A short path for a small watched block, which fetches the next | The path only moved the time. The fetch spared the program's code 70 to 210 ns, for 25 |
| Sweep four words at once, and fetch lines and tags as it goes | From about 335 to 320 ns, before the tags, which took 80 of those, were fetched. It waits for memory |
| Fetch ahead in the recorder's lists | Nothing. On nginx, from 115 to 90 ns |
| Close the log in the call that links two files, and put the links' flags together | With the shared calls, checked code shrank from 6.8 to 6.0 MB. Memory fell by 0 to 1 MB |
| Put the functions that leave gaps with the common copies | They are 115 KB, and had kept 3.3 MB of rare copies mapped in a detector, and 2.6 MB in nginx's |

| All but the last, against the mean of two copies of aa2868e5 | nginx | Redis |
|---|---|---|
| Draws from 1, on which we tuned | 0.617 to 0.620 | 0.692 to 0.704 |
| Draws 11 to 15 | 0.620 to 0.600 | 0.716 to 0.724 |

A build that differed mostly by `optsize` had 0.612 and 0.722 in the second run. The finished build then ran on new draws, still on the busy machine.

| Before, after | nginx | Redis, draws 401 to 403 |
|---|---|---|
| 32 signatures | 0.591, 0.591 for two copies each on draws 501 to 514. One copy each had 0.605, 0.581 on draws 401 and 402 | 0.724, 0.740 |
| ... most MB | 68.7, 68.9 | 65.1, 65.2 |
| A detector's most MB | 83.9, 82.2 | 66.4, 64.0 |

The trials of both let none of 700 variants through, and blocked none of 1,000 legitimate inputs. Under 5,000 attacks, they lost none of 250,000 other requests.

## What failed

| Tried | Result |
|---|---|
| Huge pages for the whole heap, its tags and its shadow | Redis +0.01 and nginx +0.02, in over 200 MB. A walk of 32 MB was nearly four times as fast with them, so we had expected far more |
| Reuse swept slots in order of address | 0.698 against 0.708 without, and no better in runs of 6 s |
| Fetch a range's bytes before its tag | The wait only moved |
| Slots of at least 32 bytes while dormant, so that a key lies beside its entry | Comparing keys fell from 316 to 223 ns, for 1.7 MB that Redis cannot spare |
| Fetch 256 or 512 bytes of the next one-way slot, and not 2 KB | From -0.003 to +0.012 on nginx |
| Runs of 2 MB for every one-way size | nginx +0.005, for 2 to 12 MB |
| Fetch the brief quarantine's slots at allocation; search the newest fresh block first | Nothing |
| Generate checked code with `optsize` | 2% less code, and no speed |

We did not unmap a server's code after start-up. That would lower its resident memory by up to 7 MB, but free nothing, since the pages stay in the kernel's cache.

## What is left

- Redis's memory is over its limit by up to 4 MB when it starts armed and a use after free names its strings. Its long-lived blocks then keep 7 MB of one-way chunks.
- A Redis that is armed late keeps growing, probably because rewritten values move to watched regions and leave holes. On draw 1 it had 61 MB in a run of 1.5 s, and 65 MB in one of 6 s.
- nginx's detector peaks before its first clients have filled the recorder. The records of its stand-ins take 5 MB, and its shadow 9 MB.

## On an idle machine

aa2868e5 and a2957060 ran in turn, three times each, with `--rounds 3 --seconds 1 --seed 401`. The second also has more checks of jumps, and the search of batches. No speed changed beyond the noise.

| Share of the plain build's speed | aa2868e5 | a2957060 |
|---|---|---|
| nginx, no signature | 0.92, 0.91, 0.92 | 0.96, 0.94, 0.93 |
| nginx, 32 | 0.53, 0.58, 0.58 | 0.57, 0.57, 0.59 |
| Redis, no signature | 0.99, 0.97, 0.99 | 0.98, 0.93, 0.99 |
| Redis, 32 | 0.75, 0.74, 0.73 | 0.75, 0.71, 0.74 |
