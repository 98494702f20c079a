# Six real servers, and four test suites

The native engine had passed only small tests, and trials of nginx and Redis. We attacked six real servers live, and ran four projects' own test suites fully armed.
That found four bugs, which are fixed, and [two delays](../bugs/late-live-detections.md), which were fixed later. The last results are with the examples and [the trials](../../testing/trials/README.md#real-test-suites).

## What the first runs found

memcached, gearmand, dnsmasq and nginx let nothing through, and the suites of OpenSSL, SQLite and yaml-cpp had no fault. Each rerun below had the same seed.

| First result | Cause | Fix | After |
|---|---|---|---|
| Redis's suite had false uses after scope at three sites, over 700 times each | A function with an array was inlined several times, so its copies had one key. Once they had [moved](../decisions/stack-room.md), the end of one ended them all. A detector would have stopped Redis's saves | The scopes of such arrays are not followed. Numbering the moved arrays would keep that check, and we did not build it | 0 |
| `stale-name`: 19 of 70 variants were stopped, but then raised a second fault, which could stall Redis for a second | The freed name pointed to a stand-in of zeros. Redis read a wrong header size there, and freed the block by its middle | Any release inside a freed block counts as a second free | 0 |
| `range-past-end`: 1 of 70 got through unnoticed | The wrong length reached another `memcpy`, with a block of another origin. Neither was watched | A named library call has its file's other calls checked exactly. We have not measured the cost | 0 |
| OpenSSL's `unknown-psk-mode` was submitted after 52 s | The previous attack was contained, and then tripped four more names. Its input had been withdrawn, so each search went through all the bystanders' handshakes in vain | Such a report holds only the offender's input. Dropping it would lose those that can be reproduced | Armed in 571 ms |

A variant that has both another object and a site in another file is still noticed only by a detector.

Two earlier failures left no figures. Pipelined attacks ended a busy memcached, because two threads each wanted a lock that the other had claimed, so threads now take turns after such a fault.
OpenSSL followed a freed block's pointers into blocks that had new owners, so those pointers now lead to stand-ins.

## Time to immunity

All runs used a debug build, with 8 agents, 8 servers and their clients on 8 cores. In the full trials, compilers and other trials shared those cores, at a load average of 80 to 380.
The last full trials took 64 to 653 ms, and 4 of the 28 bugs took over 500 ms: `forwarded-separators`, `unknown-psk-mode`, `long-counter`, and `pending-key`, which needs two connections.
The examples' page has a later run, with three trials at a time and no compiler. No run had an idle machine.

The program `measure` in `cordon-replay` replayed each benign request twice, at a load average of 114. Spaced and back to back, p99 was 7.0 and 13.1 ms for nginx with TLS, and 8.3 and 8.2 ms for Redis.

## Without the hook

Redis lost nothing to its five bugs as generated. After `BLPOP` or a script that logs, four of them ended it: 63 times in all, which lost 29,533 of 250,000 requests. No reply was wrong.
In those cases 4,167 further faults had no signature and went ahead, all but one under `deleted-consumer`.

## The blind servers again

All 19 [blind bugs](blind-servers.md) were stopped and contained. That run was no longer blind.

## Before and after following stray pointers

Each server had `trial` and `contain` at 621219d5 with seed 4101, and again with seed 4103. The load average was 50 to 675 on 32 cores, so the times are only upper bounds.
The second runs of nginx, gearmand and dnsmasq, and Redis's `contain`, had the checks of cb2ad1ac. The others also had the changes of f86a2b28, 554d8f60 and 940858ff.

| Server | Immunity, ms: first run | Second run |
|---|---|---|
| nginx with TLS | 129 to 362 | 155 to 698 |
| Redis | 203 to 895 | 118 to 336 |
| OpenSSL | 127 to 1,034 | 98 to 722 |
| memcached | 88 to 243 | 160 to 365, and 844 with two connections |
| gearmand | 100 to 519 | 60 to 178 |
| dnsmasq | 126 to 271 | 64 to 189 |

OpenSSL's `stale-responders` took over 500 ms in all three of its runs. We blamed the further names that it trips on the detector, but [the cause was the minimiser](../bugs/late-live-detections.md#a-request-of-many-reads).
No legitimate input was blocked, and `contain` lost no request. Three trials failed by [mistakes of their own](changed-tests.md), and the mended ones let no variant through.
The 19 blind bugs were stopped and contained. The four suites had no false fault, and nor had the 902 of 1,000 programs from Csmith that end within a second.

**Undecided faults under `stale-name`.** With one detection and 2,400 attacks there were nine. All were in the code of `range-past-end` and `long-float`, which the sessions' other commands reach.
Those bugs had no signature for that place yet, and one such fault ended Redis.

**Without its hook**, Redis lost nothing to the plain attacks. The 5,000 after an evasion ended it 214 times, which lost 95,755 of 250,000 requests. No reply was wrong.

**Cost.** In one profile of Redis with its bugs' signatures, the new calls for steps and waits had 1.9% of the samples. That leaves out their inline code.

## Three servers at a093f37d

These had seed 5101, on a busy machine. nginx and gearmand let none of 714 variants through, blocked none of 1,000 legitimate inputs, and lost no request under `trial` or `contain`. Immunity took 85 to 314 ms.

**Redis failed its trial.** One of 350 variants counted as missed, and [one worker ended](../bugs/stopped-attack-ends-worker.md), which lost 6 of 113,847 requests.
Both came in the first round of `stale-name`, and had two more causes. The same seed showed the first in each of 8 short runs, and the second in 2.

- **The trial was wrong.** Its one attack with `stale-name` first tripped `range-past-end`, and was stopped there. The trial took that signature for the one it wanted, and sent variants of a bug that no detector had seen. It left out such inputs only for earlier bugs, and now does for all. `examples/test_variants.py` tests that.
- **The product was slow.** The first server reported its second free, and held it. The signature [came just after the hold had ended](../bugs/late-live-detections.md#a-name-that-the-replay-lacks).

With only the second fixed, no fault went ahead as `undecided` in 8 short runs. In one run before and one after, a server noticed no fault and lost 10 or 14 requests, as it may before any host has seen the bug.

## All six at 21982c74

These had both of those fixes, seed 6211, a release build, and a load average of up to 1,200 on 32 cores. Redis, memcached, gearmand and dnsmasq passed `trial`, as Redis then did with seed 5101. Immunity took 68 to 352 ms. All six passed `contain`, nginx after its fix.

| Failed its trial | Cause | With the fix, and the same seed |
|---|---|---|
| nginx: `long-upload-name` got no signature | [A replay could not store so long a name](../bugs/late-live-detections.md#a-long-file-name) | It passed |
| OpenSSL: `stale-responders` ended 71 workers | [Clean-up followed a freed list](../bugs/running-on-zeros.md) | It passed |

Only OpenSSL and gearmand were tried again after the last fix, and only with `trial`.

## All six at a7b3c172 and a828d52b

Someone who wrote none of the code ran `trial --variants 100 --legitimate 150` on release builds of both, at a load average of up to 170 on 32 cores. **All twelve passed.**
The seed was 4103, or 5519 at a828d52b for all but Redis and OpenSSL. At a7b3c172, `contain nginx-tls --sites 10` lost 0 of 350,000 requests with its files in memory.
The first blind set, with seed 7741, blocked all 3,600 variants, together and alone, and none of 6,000 legitimate requests.

| From attack to immunity | ms |
|---|---|
| dnsmasq, three trials | 54 to 116 |
| OpenSSL's `stale-responders` | **630**, while four other trials shared its cores; then 498, 420 and 444 |
| OpenSSL's other bugs | 127 to 452 |
| gearmand's `long-option` | **5,882 once**, nearly all before the detector's host submitted it. We do not know why. 18 further attacks took 40 to 87 |
| All others | 56 to 429 |

**Two failures at a load average of 900.** The first blind set had left 40 variants unblocked together and 306 alone, and Redis's `range-past-end` had once got no signature. We did not have those records, so we starved small fleets with busy loops.

- One service of the first set, on two cores with up to 56 loops, failed with 3 of 2,400 variants. All three were `unchecked`, as `undecided`, and none was a plain `allow`. The trial counts both alike. It also does not repeat a detection that gets `busy`, though none did here.
- `range-past-end` was signed on each of 120 fresh fleets that were not starved. 69 other first attacks were only short reads, which get no signature by design.
- With eight hosts and 30 loops on one core, it had no signature after 50 s, twice. The trial waits 15 s. **The detection was not lost**: its signature came within 0.4 s of the loops' end.
  aa2868e5 took 24 s in one run, so [doing less when starved](../decisions/starvation.md) may cost time if the load is not Cordon's own. With 10 loops the two took 12.3 and 9.5 s.
- By the code, a host gives up a server's report, and logs `unreproduced`, if it is busy 20 times or its search gets nowhere in 10 s. The bug then needs another attack. No run showed that.
