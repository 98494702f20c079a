# Checking less of an armed server, and arming it in bounded time

Checking fewer functions or fewer addresses cannot reach the aim of 0.95: with no inline check at all, nginx has 0.67 of a plain build's speed and Redis 0.75.
So every function is still checked, and both servers still miss their targets for 32 signatures. Arming no longer grows with the heap, and nginx takes 2 MB less.

The figures are requests for each second of processor time, as a share of the plain build's, [measured in turns](native-speed.md). The machine's load was 20 to 430, on 32 cores.
A difference of 0.01 is noise. "Draws" are the benchmark's seeds.

## The problem

Any signature switches every function to its checked and logged copy. We guessed that this was most of the cost, and were wrong.

## Checking less

Both builds miss faults, so they are upper bounds on their designs. Their code is in ad262058. Each cell is the median of draws 11 to 13.

| Build | nginx | Redis |
|---|---|---|
| Every access reads its shadow, as at 621219d5 | 0.60 | 0.72 |
| A pointer's range is tested first, once for neighbouring accesses. Only the watched regions' shadow is read | 0.60 | 0.73 |
| A copy that only logs. Calls of the C library are still checked | 0.67 | 0.75 |

A test of the range costs as much as the test that it spares, and cannot see older blocks, variables or a named site's other objects.
The last row also bounds choosing functions by reachability, or by a trap at their first touch: the others must still log, for containment with no hook.
We built neither. We expect the busy functions to handle the watched blocks, which would leave only part of that gain, but did not count them.

## Where the rest goes

Each row switches one part off, in nginx, and is the mean of the same draws.

| Without | Speed |
|---|---|
| Nothing | 0.605 |
| Small variables' records | 0.626 |
| An open log. Its inline tests remain | 0.628 |
| The recorder | 0.628 |
| The brief quarantine | 0.630 |
| Closer looks at named sites | 0.633 |
| Marks for overruns' objects | 0.636 |
| The signatures for uses after free | 0.685 |
| All of these | 0.750 |

The kernel's own time for a request also rises, from 14.4 to 17.2 µs. It does so in nearly every function, so we take it for misses of the caches.

## What we kept

| Change | Gain |
|---|---|
| Mark older blocks in slices of 2 MB. Meanwhile every check calls the runtime, which marks what that access could overrun | With 5 million named blocks, arming took 30 to 44 ms, and now 0.1 to 0.2. The longest later pause was 1.5 ms. All the work together is about 1.3 times as much |
| Give annexes their own regions, with huge pages beyond the first 2 MB. Put all masks together, and all short keys | nginx 0.014, dormant or armed, and 2 to 2.6 MB. We did not measure the two apart |
| Double the filter of sites. In nginx, a busy copy seemed to share a bit with a suspect one | Not measured by itself. Those closer looks took about 0.3 µs a request |

Huge pages [had cost 17 MB](native-speed.md) only because annexes lay among their parents, which are almost untouched. A huge page's fault can wait for the kernel to compact memory, as the host's `defrag` setting says.

Checks pay for the slices, one for every 8,192. Slices at each read would leave a forked child, or a long script, slow to its end.

The next table has draws 101 to 106, which we had not used. [Following stray pointers](../bugs/distant-variant.md) came in meanwhile, with about 150 calls for each of nginx's requests. It has since been taken out of servers.

| | 621219d5 | With strays, f86a2b28 | With these changes too |
|---|---|---|---|
| nginx: dormant, armed | 0.93, 0.61 | 0.93, 0.58 | 0.94, 0.58 |
| Redis: dormant, armed | 0.98, 0.75 | 0.98, 0.74 | 0.97, 0.73 |
| Most MB: nginx, Redis | 68.9, 65.8 | 69.2, 65.8 | 67.6, 65.8 |

On draws 201 to 205, two copies of each armed nginx had 0.561 and 0.566 at f86a2b28, and 0.570 and 0.573 after. The most memory went from 70.3 to 68.4 MB.

The benchmark arms its servers one after another, just after their clients have left. The first reads worse, probably because the others still use its core. These are draws 201 to 208.

| Milliseconds to the first checked reply: median, worst | nginx | Redis |
|---|---|---|
| f86a2b28, armed second and fourth | 6.4 to 6.8, 10.9 | 3.9 to 4.2, 5.4 |
| With these changes, armed third and fifth | 2.0 to 2.1, 2.5 | 2.8 to 2.9, 3.9 |
| The same, armed first | 2.4, 4.7 | 3.4, 8.3 |

In the busier run of draws 101 to 106, it was armed first, and had 2.5 and 5.9 on nginx, and 6.1 and 7.9 on Redis.

## What failed

| Tried | Code | Result |
|---|---|---|
| Each test's slow path as a stub in another section, which changes no register | 067db899, f968b778 | nginx's checked code shrank from 3.5 to 2.6 MB, but speed and memory stayed. Redis takes that path 10 to 30 times a request, and lost up to 0.03 |
| Scan 16 granules of shadow at once, with SSE2 | 7af626fb | 0.587 to 0.583 on nginx |
| Keep a pool block's number before it, to spare the search. Fetch less of a one-way slot | 3254149a | 0.583 to 0.588. The misses only moved |
| Skip a step whose region has no watched block | 91bad925 | The same time in steps. One older block is enough to spoil a region |
| Huge pages for the busiest one-way size | 3a7d0b2d | Taking a slot cost 304 ns a request, against 312 |
| Huge pages for small blocks | | Redis 0.01, for 5.5 MB |
| Pack the recorder's short records | | No less memory at Redis's peak |
| Reply with `send` in place of `write` | | About 0.02 on both. It makes no check cheaper, and a server that filters its system calls could die once armed |

## A second profile

At f6e7cf17, on a busy machine, an armed nginx spent 22 µs more on a request than a plain one: 9 in checked code, 7.6 in the runtime, 4 in the kernel and 1 in libraries. No function of the runtime had 2% of the time.
Redis spent 3.5 to 5.8 µs more. Its largest part is the sweep and the cold memory that it hands back.

Each figure is the mean of paired differences over 10 to 14 draws, with a standard error of 0.004 to 0.012. So a gain under 0.015 is not proven.

| Change | nginx, armed | Verdict |
|---|---|---|
| Do not copy a pool's memory to a stand-in, if the allocator is listed as `uninitialised` | +0.005, and +0.02 with no copy for any allocator. Dormant, that took 0.925 to 0.955 | Kept. It cannot be the default, since a pool may hand out zeros that it wrote long before |
| Fetch the next one-way slot into every cache, and not only the first | +0.010 and +0.008 in two runs. Redis 0 | Kept |
| Fetch a bin's next slot at each allocation | +0.002. Redis +0.006 | Dropped |
| Put blocks that only an overrun names in their annex | +0.009, for 2 MB | Dropped. They would have less padding |
| A brief quarantine of 8 KB | +0.002 | Dropped |
| No record of small variables; no note of dangling pointers; no exact check of a named file's other copies; no recorder | +0.019; +0.006; +0.007; +0.006 | Upper bounds only, since each loses cover |
| Copy the checked code to huge pages | -0.03. Redis -0.04, in each of four runs | We expected a gain, and do not know why it loses. These are medians of 1 to 3 draws |

On an idle machine and new draws, nginx then had 0.60, 0.58 and 0.59 of a plain build's requests a second, and Redis 0.74, 0.73 and 0.75. Both miss their targets. By processor time nginx had only 0.55 to 0.57.

[A third profile](armed-third-profile.md) followed.

## What is left

- Redis is about 0.6 MB over its limit on some draws. The recorder has 6 MB, one-way chunks that long-lived blocks keep 6 MB, and blocks that await a sweep 4 MB. Less of any would cover less.
- About half of the 55 frames that nginx puts on record for a request seem to return before they use a variable. Recording them later would save at most 0.2 µs, and a rewind would have to take the record back.
