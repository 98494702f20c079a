# From a real attack to the last of 40,000 hosts

The last host takes 0.8 to 0.9 s in the median outbreak, against a limit of 0.08. The worst outbreak fell from 10.7 to 15.3 s in 0.3.0 to 1.7 to 3.5 s.
The detector's search is still the largest part, and the tail is machines whose time is stolen. The targets of 400 ms for 90% and 1 s for the last are both missed.

## The questions

Earlier runs at full size started the clock with a toy input that was ready to send. One machine holds only 2,000 hosts at this crowding, so only a cluster can answer these:

1. How long does 0.3.0 take from an attack on nginx over TLS, Redis or OpenSSL until the last of 40,000 hosts enforces and its server is armed? Where does that time go?
2. How much of it do the new search, the warm sandboxes and the cheaper gossip remove, and what is the largest part that is left?

The smallest cluster that answers them has 144 machines of 8 cores. That gives 35 hosts a core, as the 1,000 small machines of the design would.

## The runs

- **Command:** `cordon lab run testing/scenarios/real-servers.toml --packed DIR --seed N --machines A,B,... --place N`, with `DIR` from `SEED=7301 testing/bench/real/build`.
- **Programs:** 3e31d6d9, which is 0.3.0 with this lab and three more times in its status, and e362cf47 with the same lab. Each compiled its own servers, and both got the same attacks.
- **Machines:** 144 virtual ones of 8 cores, with an MTU of 1500. Their processors differ, and their traffic goes through tunnels that use the same cores. The lab adds up to 80 ms between 12 datacenters.
- **Load:** about 2,360 real servers, each with four legitimate sessions a second. Each of 17 planted bugs is sent once to a detector, 3 s apart.
- **Order:** e362cf47 and then 0.3.0, for seed 1 and then for seed 2. A seed draws the variants and the detectors. That is two runs of each, and not three.

## Where the time went

Each cell has the median and the worst outbreak, in ms from the sending of the faulting request. A machine finishes with its last healthy host.

| | 0.3.0, seed 1 | e362cf47, seed 1 | 0.3.0, seed 2 | e362cf47, seed 2 | Limit |
|---|---|---|---|---|---|
| The detector's server has reported | 1.6, 128 | 1.6, 34 | 3.1, 35 | 1.5, 119 | 0.0 |
| Its agent has the recording | 3.8, 130 | 3.9, 36 | 5.9, 37 | 4.5, 127 | 0.0 |
| Evidence is ready | 338, 14,158 | 328, 1,174 | 800, 9,182 | 369, 3,105 | 4.9 |
| Witnessed | 402, 14,265 | 362, 1,206 | 892, 9,308 | 384, 3,129 | 9.8 |
| Admitted by f+1 members | 433, 14,287 | 394, 1,235 | 920, 9,371 | 408, 3,156 | 29 |
| The first host enforces | 500, 14,368 | 463, 1,310 | 988, 9,465 | 474, 3,229 | 55 |
| Half of the hosts | 534, 14,399 | 489, 1,336 | 1,022, 9,500 | 504, 3,258 | 64 |
| 90% of the hosts | 562, 14,428 | 515, 1,363 | 1,053, 9,536 | 530, 3,290 | 73 |
| 99% of the hosts | 659, 14,508 | 615, 1,442 | 1,106, 9,644 | 605, 3,356 | 76 |
| The last host | 1,035, 15,256 | 900, 1,699 | 1,180, 10,654 | 807, 3,520 | 76 |
| Half of the servers are armed | 536, 14,400 | 494, 1,342 | 1,024, 9,501 | 508, 3,262 | 64 |
| 90% of the servers | 568, 14,428 | 517, 1,368 | 1,058, 9,536 | 538, 3,294 | 73 |
| The last server | 848, 15,092 | 673, 1,690 | 1,146, 10,194 | 758, 3,484 | 76 |
| Half of the machines have finished | 566, 14,429 | 518, 1,370 | 1,060, 9,533 | 538, 3,288 | 64 |
| 90% of the machines | 640, 14,484 | 604, 1,410 | 1,098, 9,612 | 582, 3,359 | 73 |
| Every host and server | 1,035, 15,256 | 900, 1,699 | 1,180, 10,654 | 807, 3,520 | 76 |

**The limit** adds three replays in a warm sandbox, of 4.9 ms each; the input's trip to the members and one round of seals to the last datacenter, 60 ms; and 0.14 ms of a core for each of 35 hosts, 4.9 ms. Each outbreak has its own, and the column has the median. It allows nothing for shrinking the input, the disk or arming. The column is that of e362cf47's first run, and the others' last rows are 73 to 83.

The cores' time, in %: programs, kernel, network interrupts, disk, idle, stolen. Sending counts as programs and the kernel, and the lab's own work is included.

| | 0.3.0, seed 1 | e362cf47, seed 1 | 0.3.0, seed 2 | e362cf47, seed 2 |
|---|---|---|---|---|
| All machines, before the first outbreak | 6, 3, 1, 0, 86, 4 | 6, 7, 1, 0, 81, 5 | 6, 3, 1, 0, 86, 4 | 7, 7, 1, 0, 81, 4 |
| All machines, up to 90% of the hosts | 13, 8, 1, 1, 69, 7 | 11, 9, 2, 1, 70, 8 | 11, 7, 1, 1, 72, 8 | 12, 9, 1, 1, 71, 7 |
| The last machine, from the first host on | 14, 12, 1, 2, 4, 67 | 15, 18, 1, 1, 4, 61 | 14, 13, 2, 1, 4, 65 | 17, 15, 2, 1, 4, 61 |

- **Up to the 90%, nearly all machines wait for one detector.** Its search takes 328 and 369 ms of the 515 and 530. Witnesses then take about 25 ms, admission 30, the two rounds of seals 70, and gossip 55.
- **The last were last because of a slower machine,** in all 34 outbreaks of e362cf47 and in 32 of 0.3.0's. Its hypervisor took about 60% of its time. With seed 1 the last host usually waited 200 to 400 ms for a core, and once 1,116. The tail from 90% to the last is about 280 to 390 ms, and only less work for each host can shorten it.
- **Witnesses answer sooner,** now that their sandboxes are warm. The medians of evidence and of f+1 reports are 64 and 92 ms apart in 0.3.0, and 34 and 15 now.
- **The kernel does more before the first outbreak,** 7% against 3%. That is probably sandboxes still starting in the background, but we did not measure it.

## Each bug

Each cell has the ms until the evidence was ready, and until every host and server was armed. Each is one attack, on a detector that shares 8 cores with 278 hosts.

| | 0.3.0, seed 1 | e362cf47, seed 1 | 0.3.0, seed 2 | e362cf47, seed 2 |
|---|---|---|---|---|
| `nginx-tls/forwarded-separators` | 126, 761 | 359, 900 | 481, 1,072 | 472, 781 |
| `nginx-tls/keep-alive-header` | 839, 1,507 | 880, 1,494 | 407, 897 | 445, 981 |
| `nginx-tls/long-entity-tag` | 119, 761 | 217, 569 | 154, 798 | 450, 807 |
| `nginx-tls/long-location` | 283, 729 | 847, 1,364 | 462, 1,142 | 532, 882 |
| `nginx-tls/long-password` | 314, 761 | 299, 1,223 | 136, 650 | 343, 857 |
| `nginx-tls/long-redirect` | 180, 544 | 328, 720 | 73, 502 | 359, 749 |
| `nginx-tls/long-upload-name` | 133, 532 | 344, 1,699 | 130, 729 | 215, 931 |
| `openssl/long-list` | 14,158, 15,256 | 324, 651 | 1,986, 2,585 | 335, 632 |
| `openssl/long-name` | 303, 767 | 1,174, 1,586 | 800, 1,180 | 332, 681 |
| `openssl/many-protocols` | 736, 1,503 | 166, 690 | 821, 1,268 | 370, 655 |
| `openssl/stale-responders` | 5,472, 6,388 | 492, 934 | 1,471, 2,186 | 2,730, 3,458 |
| `openssl/unknown-psk-mode` | 1,783, 2,250 | 695, 1,155 | 9,182, 10,654 | 3,105, 3,520 |
| `redis/deleted-consumer` | 1,239, 1,994 | 209, 547 | 1,115, 2,250 | 405, 877 |
| `redis/long-float` | 338, 1,035 | 179, 605 | 1,614, 2,137 | 191, 949 |
| `redis/long-transaction` | 1,412, 1,941 | 387, 906 | 1,365, 1,741 | 369, 795 |
| `redis/range-past-end` | 296, 1,269 | 99, 565 | 2,295, 3,045 | 195, 686 |
| `redis/stale-name` | 456, 1,025 | 247, 587 | 484, 1,137 | 180, 724 |

Redis gained in every case, and OpenSSL in eight of ten. **nginx over TLS is slower,** in 12 of 14. [The search's entry](../decisions/search-in-rounds.md#at-40000-hosts-nginx-got-slower) has the likely causes.

## The promises

| | 0.3.0, seed 1 | e362cf47, seed 1 | 0.3.0, seed 2 | e362cf47, seed 2 |
|---|---|---|---|---|
| Confirmed after 1 s, of 17 | 5 | 2 | 8 | 2 |
| Last host after 2 s | 3 | 0 | 6 | 2 |
| Legitimate requests blocked | 0 of 478,977 | 0 of 481,507 | 0 of 483,847 | 0 of 483,438 |
| Attacks that an armed server took | 68 of 16,049 | 34 of 16,084 | 75 of 16,019 | 23 of 16,084 |
| Stopped attacks that ran on | Not counted | 8,550 | Not counted | 8,121 |
| Servers that stopped answering | 0 | 0 | 48 | 0 |

**Every run broke `deadline`.** The attacks that e362cf47's results list are all variants of `redis/range-past-end` with another place and another object, which [need a signature of their own](../bugs/variants-that-a-signature-misses.md). The results list only the first few.
**About half of the stopped attacks ran on:** the fault was made harmless, but the request was not undone. In a small run, that was every attack on OpenSSL and many on nginx. 0.3.0 counted those as blocked.

## Thirty bugs

One run of `thirty-bugs` at e362cf47 on the same machines confirmed in 241 ms, reached 90% in 307, and the last host in **1,389**, or 2,558 at worst. Up to the 90%, the cores were 38% idle and 15% stolen. A machine with stolen time was last in 148 of 150 outbreaks.
That commit sent certificates 120 ms apart in a burst, which made the tail longer at 2,000 hosts too, and 71c54664 undid it. The run was not repeated at this size.

## Eight hosts on idle cores

d7b9108c and 0c26251f ran in turn, three times each, on 32 EPYC cores that ran nothing else. Each trial had eight cores, and four ran at once. The seed was new. The command is `examples/run trial NAME WORK --seed 8813 --variants 7 --legitimate 5 --sites 10`. A cell has the three runs, in ms until all were armed.

| | Worst bug: 0.3.0 | 0c26251f | Best bug: 0.3.0 | 0c26251f |
|---|---|---|---|---|
| OpenSSL | 4,384, 3,942, 4,292 | 812, 855, 754 | 577, 569, 545 | 312, 299, 277 |
| Redis | 1,146, 1,382, 1,259 | 359, 342, 307 | 204, 193, 186 | 117, 138, 114 |
| nginx-tls | 374, 384, 407 | 385, 371, 353 | 172, 159, 179 | **222, 223, 198** |
| memcached | 437, 429, 433 | 427, 452, 481 | 73, 72, 71 | **130, 106, 109** |
| gearmand | 435, 392, 465 | 320, 361, 314 | 83, 81, 87 | **123, 101, 99** |
| dnsmasq | 126, 132, 108 | 103, 92, 79 | 59, 51, 52 | 51, 59, 48 |

All 36 trials passed. Only dnsmasq meets the target of 300 ms, and short searches are slower than before.

## What failed

The first cluster of 144 gave nothing, and cost 143 core-hours. Those machines give clients the ports from 16,384 up, where the lab put its servers, so two of 803 could not listen and the run ended. A rehearsal on two machines had passed, since it had 70 times fewer servers.
The lab now stays below the kernel's range, and a run outlasts a lost server. The second cluster cost 250 core-hours.
