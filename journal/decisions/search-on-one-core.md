# A detector has its rewinders ready, and each trial shares a core with its supervisor

A detector makes the next search's rewinders in the background. Each of a search's threads stays on one core with its trials, and hands that core over in place of waiting on a timer. Those take about a third off a search; the number of trials is as it was, apart from some that were a mistake.

## The problem

[At 40,000 hosts](../runs/real-path-with-vouchers.md) the search was over half of the time. This was nginx's `keep-alive-header` at 10f9e236, on four cores of a loaded machine.

| Step | ms |
|---|---|
| The first replay, in a fork | 9 |
| Until the first rewound trial has ended | 33 |
| 72 trials in 12 rounds | 152 |
| The check in forks | 28 |

The cores were idle for a quarter of that. A trial has no large part: for nginx, the server and its libraries took 25% of the samples, putting memory back 21%, forks and their page faults 17%, and the supervisor 19%.

## What each change gains

All on four of 32 cores, with a load of about 60 on the others. The same run varied by half, so each pair was run in turn. Times are in ms.

| Change | Measured by | Without | With |
|---|---|---|---|
| Rewinders are kept ready | From the first replay to the end of the first rewound trial, one run each of two variants for nginx | 33 | 16 |
| A thread stays on its trials' core | Median search of Redis, two runs | 255, 246 | 161, 126 |
| | The same for nginx | 270, 195 | 172, 203 |
| | Redis beside 16 processes that want two thirds of the cores, with equal and with higher priority | 460, 237 | 276, 146 |
| It yields to the trial | Sum of two searches of OpenSSL, two runs | 655, 781 | 470, 428 |
| | The same for nginx | 387, 364 | 291, 262 |
| | **nginx, with a busy loop of equal priority on every core** | **588, 611** | **653, 661** |
| Lines that the search cut are not taken for the server's reads, and cut words are joined | Replays of one `deleted-consumer` of Redis | 1,585 | 237 |
| Levelling remembers its refusals | Its trials for one `stale-responders` of OpenSSL, counted from a trace | About 190 | About 130 |
| The patient search finds all the hasty one's trials | Replays of 2,000 bytes behind a checksum | 6,175 | 3,335 |

A yield that goes to another program costs a time slice. So a thread that loses one does without for sixteen times as long.

A detector's sandbox now counts twice in the budget of memory, and takes up to eight more process ids. Its rewinders are made again about a second after each search and each signature. A search that comes sooner makes its own, as before.

## All together

10f9e236 and 9bbea60d ran in turn three times, on two variants of each bug from a fresh seed, on those four cores. 9bbea60d still had the look at `schedstat` that is described below.

| | Median ms before | After | Worst ms before | After | All replays before | After |
|---|---|---|---|---|---|---|
| OpenSSL | 363, 245, 364 | 319, 177, 294 | 825, 796, 861 | 602, 391, 642 | 3,205 | 3,032 |
| Redis | 197, 189, 184 | 180, 122, 176 | 463, 627, 574 | 384, 287, **804** | 1,026 | 963 |
| nginx-tls | 196, 218, 216 | 139, 121, 180 | 289, 285, 283 | 212, 180, **286** | 1,000 | **1,054** |
| memcached | 150, 98, 101 | 58, 59, 92 | 334, 256, 238 | 175, 176, **247** | 292 | **308** |
| gearmand | 140, 86, 96 | 54, 54, 79 | 457, 227, 284 | 201, 168, 264 | 442 | **454** |
| dnsmasq | 63, 36, 44 | 27, 27, 37 | 68, 49, 58 | 28, 32, 44 | 287 | **316** |

The further replays are those that [look inside words](../bugs/secret-that-counts-as-needed.md). The evidence had 5,728 runs of three original bytes before, and 5,623 after.

On idle cores, eight for each trial, `examples/run trial` with the seed 4409 gave these times from the attack until eight hosts were armed. The programs were 10f9e236 and 92284279, which does not yet yield.

| | Worst bug before | After | Best bug before | After |
|---|---|---|---|---|
| OpenSSL | 579, 510, 610 | 507, 436, 506 | 247, 287, 267 | 192, 186, 229 |
| Redis | 287, 243, 252 | 188, 174, 201 | 90, 92, 94 | 68, 73, 76 |
| nginx-tls | 394, 393, 441 | 257, 245, 292 | 153, 158, 173 | 133, 142, 133 |
| memcached | 335, 305, 339 | 237, 262, 294 | 95, 97, 104 | 72, 69, 76 |

## OpenSSL's regression

The worst variant of the seed 5527 is a `stale-responders`. It took about 620 trials in 75 rounds, of which 190 levelled stand-ins, mostly by repeating refusals after each change in the last step. That brought it to the hasty search's second, and the search then began again. We think that this is [what got slower](scout.md), but we did not build the older program to compare.

## What failed, or was not built

| Option | Result |
|---|---|
| Skip the status of a thread whose `schedstat` has not changed | **Built, landed, and wrong.** It saved about 4% for Redis. A thread that another core is waking has had no turn, and its `syscall` file does not say `running`; we think that only its status does. A threaded replay then got its next event early, and a test of order failed in 12 of 36 loaded runs. It fails in none without this |
| Less timer slack, in place of yielding | It gained about half as much on idle cores, and was slower in one of two crowded runs |
| Give rival tags another stand-in, and level in groups after a failure | Built, and taken back. One variant went from 491 trials to 383, and twenty fresh ones from 6,376 to 6,359 |
| A snapshot behind a TLS handshake | Reasoned. The terms are the client's, so each rewinder would make its own, for about nine trials. That leaves perhaps a fifth of nginx's work. [Logins have one](session-snapshots.md) |
| Skip the page map if a trial has had no page fault | A trace showed that each trial of OpenSSL's grows its heap, and so faults |
| Try only every third refusal in the last step | Rejected. It saves a ninth, and a value of two bytes could stay |

## What stands in the way

- **OpenSSL still takes about six trials for each needed byte.** One is the last step's. The others find the byte, settle which of several extensions may take the same made-up type, and level what lies around it. 300 to 600 trials of 2.5 ms are 95 to 190 ms of eight cores, and their 30 to 70 rounds leave some cores idle.
- **The check in forks is not overlapped.** It is a seventh of nginx's processor time, and the last step keeps the cores busy until then.
- **The first replays are still serial,** although the patient search no longer repeats those that were clean.
