# Older pool blocks, and variables of finished calls

Id: checks-3. Fixed.

Every pool block now gets a stand-in, even while the server is dormant, and most stand-ins share one heap block. A watched call runs below a gap in the stack,
so a later use of its variables shows. [That leaves part of checks-6](../bugs/native-checks-gaps.md).

## The problem

A dormant pool's blocks touched each other. [Their ledger](closing-the-checks-gaps.md) could not tell a pointer that had walked to the end of one from a pointer to the next,
nor an overrun of the latest block from its growth in place. An attacker who opened connections before the signature arrived could use that.

## Pools

The figures are nginx's requests for each second of its processor time, as a share of a plain build's. All variants ran at once on one core of a busy machine, and their clients
took turns of 60 ms. Figures from one run can be compared, to about 0.02. Those from different runs cannot, so each column is one run.

| Option | Dormant | | | 32 signatures | | | Verdict |
|---|---|---|---|---|---|---|---|
| The ledger | 0.95 | 0.97 | 0.94 | 0.50 | 0.50 | | Misses overruns |
| An annex: one heap block for the stand-ins of each block that the pool carves up | 0.88 | 0.92 | 0.92 | 0.53 | 0.53 | 0.56 | |
| **The same, and each thread remembers its latest annex** | | | 0.95 | | | 0.57 | In two more runs, dormant, 0.83 and 0.90 against the ledger's 0.86 and 0.94 |

- A heap block for each pool block took about 8% of a dormant nginx's profile, against 2% for the ledger and 3 to 4% for annexes.
- Asking the pool for more would overflow an arena that is exactly large enough. Watching the pool's cursor would settle growth in place, but not the pointer that has walked. We built neither.
- A dormant nginx grew from 43 to 48 MB. A pool that cannot have stand-ins now fails at once, and not when its first signature arrives.
- A pool that is reset gets heap blocks from then on, since no room in an annex is used twice.

## Finished calls

| Option | Verdict |
|---|---|
| Frames on the heap, as AddressSanitizer has | Not built. A detector serves real clients, and that breaks programs which scan their stack or measure its depth. A `longjmp` would leak them |
| **Call the function again below a gap, and keep its variables marked** | A checked function tests one more mask. A detector went from 0.39 of plain nginx's speed to 0.34 |

An access counts only below the stack pointer or inside a live gap, where no frame can be. A named variable's calls take turns at 32 depths, 32 KB or more down.
Any other gap is 2 to 4 KB and depends only on the variable's key, because a counter could make two replays disagree.

## Speed work that followed

| Change | Gain |
|---|---|
| Open one-way runs whole. At their memory limit they had shrunk to 32 KB, with five system calls each | 0.38 to 0.40, on the draw of signatures that reached the limit. None on two others |
| Huge pages of zeros for the shadow | 0.53 to 0.54, and 0.53 to 0.53. Dropped |
| Huge pages for the dense parts of the heap too | Within 0.02 either way, dormant or armed. Dropped |
| Sweep small blocks in batches, with a vector test for pointers first | Redis went from 0.71, 0.68 and 0.69 to 0.69, 0.66 and 0.69. Dropped |

We guessed that misses of the TLB were much of the cost, and were wrong. Of an armed nginx's time, 45% is the kernel, 34% checked code, and 15% the runtime, in which no function has over 2%.

Over all of this, nginx went from 0.46, 0.37 and 0.47 to 0.50, 0.43 and 0.52, on three draws of signatures, and took 4 to 6 MB more. Redis, which has no pools, went from 0.67, 0.53 and 0.62 to 0.63, 0.50 and 0.62.
Its profile shows more closer looks, probably from `suspect_ranges`, which came in meanwhile. Its sweeps take about 6%.

Arming now marks older blocks in a tighter loop, and no longer fills 2 MB of marks at once. We measured those only together, on a busy machine: nginx's median went from 8.3 to 5.0 ms, and Redis's from 6.0 to 5.9.

Two wrong answers turned up. Marking an older block overwrote the mark at the end of the block before it, so a short overrun of that one passed.
And a read that began just before its object had that distance as its extent, however far it went past the end.

## False faults

With all this, fully armed, the idioms and 1,074 csmith programs at `-O0` to `-O3` had no fault and the same output. Those are seeds 1001 to 2170, less 96 that crashed or ran for over a second when plain.
The trials of nginx, Redis and gearmand let none of 1,064 variants through, and blocked none of 1,500 legitimate inputs. Under 5,000 attacks nginx lost no worker and none of 250,000 other requests.
