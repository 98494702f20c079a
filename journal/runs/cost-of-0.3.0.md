# What the correctness fixes cost

## Deadlines at 2,000 hosts

- **Commits:** 8c539b8b and d6780111, in turn, three times each, with no warm-up. Later commits were not measured here.
- **Machine:** 32 AMD EPYC virtual cores and 128 GiB, running nothing else, on a shared host.
- **Command:** `cargo build --release --locked -p cordon`, then `cordon lab run testing/scenarios/NAME.toml --hosts 2000 --out DIR`

A cell has the three runs in order. Times are in ms, and bold figures break a promise. No outbreak was excused, and every host caught up.

| `thirty-bugs`, 150 outbreaks | 8c539b8b | d6780111 |
|---|---|---|
| Confirmed, worst | 966, **1,154**, **1,460** | 998, 920, **1,319** |
| Confirmed, median | 336, 362, 310 | 306, 328, 346 |
| Last host immune, worst | 1,593, 1,666, 1,858 | 1,356, 1,098, 1,960 |
| Last host immune, median | 547, 571, 494 | 513, 523, 569 |
| Last host logged, worst | 1,900, 2,197, 1,960 | 1,798, 1,364, 2,189 |
| Last host logged, median | 905, 919, 739 | 760, 793, 873 |
| Slowest catch-up | 478, 386, 379 | 340, 382, 423 |
| Legitimate requests blocked, of 12,600 | 0, 0, 0 | 0, 0, 0 |
| Attacks allowed, of about 13,400 | 0, 0, 0 | 0, 0, 0 |
| Breaches of `deadline` | 0, **2**, **15** | 0, 0, **11** |
| Breaches of `log_deadline` | **14, 22, 24** | **8, 3, 21** |
| Other false promises | None | None |

| `power-cut`, 21 outbreaks | 8c539b8b | d6780111 |
|---|---|---|
| Confirmed, worst | 102, 100, 104 | 134, 119, 104 |
| Confirmed, median | 92, 95, 97 | 96, 95, 96 |
| Last host immune, worst | 188, 188, 188 | 324, 292, 304 |
| Last host immune, median | 173, 176, 174 | 210, 209, 174 |
| Last host logged, worst | 861, 498, 800 | 766, 699, 798 |
| Last host logged, median | 835, 486, 791 | 740, 687, 784 |
| Slowest catch-up | 1,615, 1,622, 2,387 | 1,478, 1,737, 1,870 |
| Legitimate requests blocked, of 5,344 | 0, 0, 0 | 0, 0, 0 |
| Attacks allowed, of about 5,500 | 0, 0, 0 | 0, 0, 0 |
| False promises | None | None |

| Both scenarios, seconds | 8c539b8b | d6780111 |
|---|---|---|
| Wall | 143, 109, 109 | 142, 107, 107 |
| CPU | 1,313, 1,218, 1,212 | 1,320, 1,182, 1,202 |
| Virtual cores' wait for the host | 10.8, 21.8, 10.9 | 10.4, 9.6, 19.1 |

In `power-cut` the worst time to immunity is 104 to 136 ms longer in every run. The cause was not looked for. In `thirty-bugs` the ranges overlap.
An earlier measurement of 8c539b8b confirmed the worst of `thirty-bugs` in 652 to 833 ms, so compare only runs that were made in turn.

## Four scenarios, at 53bc130f

The machine and the command are those above, with 8c539b8b and 53bc130f in turn. No run blocked a legitimate request or allowed a variant.

| Milliseconds | 8c539b8b | 53bc130f |
|---|---|---|
| `storm-at-handover`: confirmed, worst | 660, 433, 510 | 428, 462, 446 |
| Last host immune, worst | 756, 539, 614 | 708, 638, 626 |
| `bad-leaders`: confirmed, worst | 317, 363, 361 | 292, 203, 547 |
| Last host immune, worst | 512, 496, 544 | 451, 401, 681 |
| `power-cut`: confirmed, worst | 102, 100, 105 | 123, 118, 128 |
| Last host immune, worst | 272, 181, 181 | 229, 202, 206 |
| Slowest catch-up | 2,143, 1,400, 2,264 | 3,239, 2,971, 2,885 |
| `thirty-bugs`: confirmed, worst | **1,125**, 824, 646 | **1,310**, 906, **1,698** |
| Confirmed, median | 281, 280, 272 | 426, 344, 395 |
| Last host immune, worst | 1,414, 1,021, 1,060 | 1,871, 1,545, **2,021** |
| Last host logged, worst | 1,564, 1,474, 1,235 | 2,212, 1,678, 2,294 |
| Outbreaks with a view change, of 150 | 3, 18, 17 | 65, 54, 33 |
| Kept every promise | No, no, yes | No, no, no |
| All four: CPU, s | 3,760, 3,526, 3,510 | 4,154, 3,939, 4,015 |
| Virtual cores' wait for the host, s | 116, 48, 13 | 40, 6, 12 |

The first three scenarios broke no promise on either commit. `thirty-bugs` and catch-up had become worse since d6780111, and [one cause](../bugs/hashing-delays-catch-up.md) was found.

## Real servers and two scenarios, at 0e75c67f

A fresh machine of the same kind ran 8c539b8b and 0e75c67f in turn. Its host was contended, so `thirty-bugs` was slower on both than above. The servers' command was `examples/run trial NAME DIR --seed 6211 --variants 35 --legitimate 10`.

| Milliseconds | 8c539b8b | 0e75c67f |
|---|---|---|
| Redis: armed everywhere, worst of five bugs | 115, 102, 111 | 787, 787, 752 |
| Variants that passed, of 35 | 0, 0, 0 | 0, 0, 0 |
| OpenSSL: `long-name` | 89, 124, 102 | 470, 493, 477 |
| `many-protocols` | 80, 95, 70 | 646, 603, 556 |
| `long-list` | 282, 282, 266 | **4,359, 4,484, 4,221** |
| `stale-responders` | 206, 213, 199 | **5,151, 5,685, 5,155** |
| `unknown-psk-mode` | Cut off, 134, 147 | **2,864, 3,581, 3,446** |
| Variants that passed, of 35 | 0 of 28, 0, 0 | **3, 3, 2** |
| `power-cut`: confirmed, worst | 100, 101, 112 | 151, 123, 158 |
| Last host immune, worst | 191, 185, 198 | 235, 289, 245 |
| Slowest catch-up | 1,656, 1,469, 1,643 | 2,671, 2,131, 2,397 |
| `thirty-bugs`: confirmed, worst | **2,119, 1,163, 1,274** | **2,255, 1,847, 1,779** |
| Confirmed, median | 447, 392, 429 | 551, 388, 433 |
| Last host immune, worst | **2,528**, 1,796, 1,530 | **2,895, 2,405, 2,267** |
| Breaches of `deadline` | 20, 2, 2 | 49, 26, 29 |
| Breaches of `log_deadline` | 35, 22, 13 | 65, 48, 48 |
| All four: CPU, s | 1,990, 1,590, 1,599 | 2,216, 1,756, 1,757 |
| Virtual cores' wait for the host, s | 59, 38, 39 | 52, 12, 23 |

No run blocked a legitimate request. The measurement's limit of 100 s cut off the first OpenSSL trial of 8c539b8b.
The servers' delay is [verdict-265](../bugs/attack-of-many-needed-bytes.md). With the usual 350 variants, on a loaded machine, OpenSSL's trial passed at 4249bfa4, though one bug took 13.8 s.
Catch-up and the worst of `thirty-bugs` are still later than in 0.2.0, and that cause is not found. A sandbox still hashes its build as it starts, and each host now [starts each harness once](../bugs/slow-starting-harness-is-late.md).

## At 5fbb9d5d

A fresh machine of the same kind ran 8c539b8b and 5fbb9d5d in turn, three times each. Later commits were not measured. The commands are those of the other sections, with `--rounds 2 --seed 402` for the servers' speed, so each share is the better of two rounds.
"Cut off" means that the measurement's own limit ended the run: 100 s for OpenSSL, and 120 s for a scenario. `bad-leaders` left no result in either commit's first run, probably for that reason.

| Milliseconds | 8c539b8b | 5fbb9d5d |
|---|---|---|
| OpenSSL: `long-name` | 119, 109, 103 | 452, 504, 506 |
| `many-protocols` | 67, 54, 80 | 539, 596, 575 |
| `long-list` | 263, 279, 322 | **2,056, 2,063, 2,129** |
| `stale-responders` | 189, 245, 188 | **2,601, 2,670, 2,566** |
| `unknown-psk-mode` | Cut off, 146, 179 | Cut off, 1,252, 1,153 |
| Variants that passed | 0, 0, 0 | 0, 0, 0 |
| `bad-leaders`: confirmed, worst | None, 794, 483 | None, 377, 357 |
| Last host immune, worst | None, 901, 627 | None, 562, 463 |
| Breaches of `log_deadline` | None, **1**, 0 | None, 0, 0 |
| `thirty-bugs`: confirmed, worst | 756, **1,151**, 663 | **1,977, 1,422, 1,469** |
| Confirmed, median | 283, 330, 296 | 434, 485, 406 |
| Last host immune, worst | 1,514, 1,342, 1,039 | **2,701, 2,048, 2,219** |
| Breaches of `deadline`, of 150 | 0, **1**, 0 | **29, 31, 20** |
| Breaches of `log_deadline` | **1, 4, 3** | **50, 53, 43** |
| Warm replay of nginx, median | 4.6, 6.0, 6.4 | 6.5, 7.6, 7.4 |
| Warm replay of Redis, median | 6.8, 7.5, 6.7 | 24.6, 26.1, 26.7 |

| Share of the plain build's speed | 8c539b8b | 5fbb9d5d |
|---|---|---|
| nginx: no signature | 0.96, 0.98, 0.95 | 0.95, 0.94, 0.93 |
| 32 signatures | 0.55, 0.59, 0.55 | 0.55, 0.51, 0.53 |
| Detector | 0.32, 0.34, 0.32 | 0.30, 0.28, 0.29 |
| Redis: no signature | 0.99, 1.01, 1.00 | 0.98, 0.98, 0.98 |
| 32 signatures | 0.76, 0.79, 0.73 | 0.71, 0.66, 0.70 |
| Detector | 0.59, 0.58, 0.56 | 0.52, 0.52, 0.51 |

A whole run took 3,091 to 3,172 s of CPU at 8c539b8b, and 3,353 to 3,445 s at 5fbb9d5d. The virtual cores waited 23, 125 and 22 s for the host, and 66, 54 and 30 s. No run blocked a legitimate request.
**`thirty-bugs` is clearly worse than in 0.2.0,** and the cause is not found. It was level at d6780111, so a search should start there.

## A protected server

- **Commits:** 8c539b8b and 52c7fb57, which is later than the commit above, in turn, three times each, with no warm-up.
- **Machine:** a fresh one of the same kind. **Its host was contended in every run but the first of 8c539b8b** (see the last table), so absolute speeds and latencies are noisy.
- **Command:** `testing/bench/servers/build && target/release/cordon-server-bench --rounds 3 --seconds 1 --seed 401`

A cell has the three runs in order. Each figure is the median of three rounds, except memory, which is their peak. A speed is a share of the plain build's in the same round.

| nginx | Commit | Requests/s | Speed | Speed by CPU time | p99, ms | MB |
|---|---|---|---|---|---|---|
| Plain | 8c539b8b | 46,578, 29,020, 30,917 | | | 5.43, 5.79, 4.59 | 30.1, 30.0, 30.1 |
| | 52c7fb57 | 46,243, 31,310, 33,609 | | | 5.97, 7.31, 6.34 | 30.1, 30.0, 30.1 |
| No signature | 8c539b8b | 43,316, 27,815, 29,706 | 0.93, 0.97, 0.95 | 0.92, 0.92, 0.94 | 5.54, 5.68, 4.90 | 44.9, 45.0, 44.8 |
| | 52c7fb57 | 42,483, 26,941, 30,299 | 0.91, 0.90, 0.90 | 0.90, 0.89, 0.89 | 6.10, 8.08, 6.20 | 45.2, 45.1, 45.2 |
| 32 signatures | 8c539b8b | 25,602, 16,248, 17,716 | 0.55, 0.54, 0.55 | 0.53, 0.50, 0.51 | 6.64, 9.61, 6.27 | 65.6, 65.7, 65.9 |
| | 52c7fb57 | 24,212, 14,640, 17,285 | 0.52, 0.47, 0.51 | 0.50, 0.46, 0.48 | 7.34, 16.96, 9.07 | 66.4, 66.4, 66.3 |
| Detector | 8c539b8b | 15,654, 9,551, 10,112 | 0.33, 0.32, 0.33 | 0.31, 0.29, 0.30 | 8.25, 16.56, 10.97 | 82.6, 82.6, 82.6 |
| | 52c7fb57 | 13,962, 9,104, 9,716 | 0.30, 0.28, 0.29 | 0.28, 0.27, 0.27 | 9.26, 17.20, 15.26 | 83.1, 83.0, 83.0 |
| AddressSanitizer | 8c539b8b | 16,504, 10,826, 10,932 | 0.36, 0.37, 0.35 | 0.34, 0.32, 0.33 | 10.74, 14.03, 12.50 | 441.3, 343.3, 373.1 |
| | 52c7fb57 | 16,546, 10,221, 11,597 | 0.36, 0.32, 0.35 | 0.33, 0.31, 0.33 | 8.83, 17.77, 13.80 | 441.4, 346.7, 365.1 |

| Redis | Commit | Requests/s | Speed | Speed by CPU time | p99, ms | MB |
|---|---|---|---|---|---|---|
| Plain | 8c539b8b | 102,419, 73,714, 75,673 | | | 1.26, 5.08, 1.99 | 26.5, 26.5, 26.6 |
| | 52c7fb57 | 77,865, 76,383, 71,007 | | | 3.28, 3.43, 3.68 | 26.6, 26.6, 26.5 |
| No signature | 8c539b8b | 100,129, 67,464, 73,322 | 0.97, 1.01, 0.96 | 0.97, 0.96, 0.95 | 1.27, 4.06, 1.91 | 32.4, 32.6, 32.5 |
| | 52c7fb57 | 71,277, 74,916, 69,518 | 0.92, 0.98, 0.96 | 0.93, 0.95, 0.94 | 3.26, 1.98, 2.96 | 34.3, 34.3, 34.4 |
| 32 signatures | 8c539b8b | 77,387, 48,172, 53,885 | 0.75, 0.72, 0.71 | 0.74, 0.70, 0.71 | 1.76, 7.49, 4.84 | 65.2, 64.5, 64.9 |
| | 52c7fb57 | 51,895, 52,772, 48,427 | 0.68, 0.69, 0.68 | 0.66, 0.68, 0.66 | 4.49, 4.23, 4.45 | 65.8, 65.0, 65.8 |
| 32 signatures, no hook | 8c539b8b | 78,987, 46,871, 54,891 | 0.75, 0.70, 0.73 | 0.74, 0.68, 0.71 | 1.72, 7.28, 4.42 | 65.0, 65.1, 65.0 |
| | 52c7fb57 | 51,733, 53,070, 51,471 | 0.69, 0.67, 0.68 | 0.66, 0.67, 0.67 | 4.61, 4.35, 4.22 | 65.6, 65.7, 64.9 |
| Detector | 8c539b8b | 60,522, 34,992, 40,129 | 0.57, 0.48, 0.52 | 0.56, 0.49, 0.52 | 3.28, 7.12, 4.39 | 64.0, 63.9, 64.1 |
| | 52c7fb57 | 37,913, 37,013, 35,693 | 0.49, 0.48, 0.50 | 0.47, 0.47, 0.48 | 7.78, 4.97, 4.97 | 64.6, 64.7, 64.8 |
| AddressSanitizer | 8c539b8b | 74,781, 48,506, 52,737 | 0.73, 0.66, 0.70 | 0.72, 0.65, 0.68 | 1.84, 6.67, 4.60 | 109.5, 99.3, 103.7 |
| | 52c7fb57 | 52,906, 52,946, 52,018 | 0.68, 0.69, 0.70 | 0.66, 0.67, 0.67 | 6.11, 4.20, 4.28 | 101.2, 100.8, 100.3 |

| Milliseconds | nginx, 8c539b8b | nginx, 52c7fb57 | Redis, 8c539b8b | Redis, 52c7fb57 |
|---|---|---|---|---|
| Arming, median | 1.8, 3.9, 2.6 | 2.1, 3.1, 2.4 | 2.7, 5.9, 4.2 | 3.8, 5.2, 3.6 |
| Arming, worst | 1.8, 4.2, 2.6 | 2.1, 7.6, 2.8 | 3.6, 12.4, 4.7 | 6.2, 5.8, 4.4 |
| Warm replay, median | 5.3, 8.2, 9.1 | 5.7, 9.3, 9.3 | 6.3, 14.2, 11.3 | 30.7, 32.2, 15.9 |
| Warm replay, p99 | 9.2, 18.4, 18.3 | 11.8, 16.7, 17.1 | 9.3, 33.4, 19.7 | 53.5, 53.5, 34.0 |

| A whole run, seconds | 8c539b8b | 52c7fb57 |
|---|---|---|
| Wall | 77, 100, 91 | 93, 106, 101 |
| CPU | 268, 274, 281 | 282, 287, 288 |
| Virtual cores' wait for the host | 0.05, 53.9, 23.7 | 22.2, 51.0, 30.2 |

Every protected nginx and both armed builds of Redis keep a smaller share of the plain speed at 52c7fb57, in ranges that do not overlap. With no signature, nginx now misses its target of 0.95 in every run.
Redis's warm replay is slower in every run, but only a quiet machine can say by how much. No cause was looked for.

## Ended workers

[When work is committed](../decisions/when-work-commits.md) has how many workers each rule ends.
