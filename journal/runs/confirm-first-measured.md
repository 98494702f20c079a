# Confirming first, measured on one machine

We keep the design in which hosts enforce a signature before it is in the log, because with no faults it protects the last host 28% sooner, where the aim was 25%.
We also confirm every signature at once, which beat confirming only when ordering is slow.
Delivery to all hosts takes 1.7 times as long as a minimal program that only checks and forwards (the floor), which misses the aim of 1.5, and two attempts to speed it up failed.

Each comparison ran on a virtual machine of 32 EPYC cores, without AVX-512 IFMA, that ran nothing else. The versions ran in turn, three times, and
all runs are here. A pair of numbers is one run's median and worst outbreak, in ms. "Stolen" is the time that the hypervisor took, as a share of the time
that the cores worked. No promise broke in any of these runs.

## Against ordering first

`cordon lab run testing/scenarios/bench.toml --hosts 500`: 20 outbreaks, and 80 ms between the farthest datacenters. The scenario is the same in both
commits, and at this size both run their default configuration.

| | | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Time to immunity | Ordering first (f563271) | 110, 117 | 116, 131 | 109, 122 |
| | **Confirming first** (378b745) | 78, 87 | 84, 92 | 80, 87 |
| Confirmed | Ordering first | 78, 84 | 79, 85 | 78, 86 |
| | Confirming first | 49, 53 | 50, 54 | 49, 53 |
| In the last host's log | Ordering first | 110, 117 | 116, 131 | 109, 122 |
| | Confirming first | 310, 321 | 315, 332 | 312, 322 |
| Cores busy | Ordering first; confirming first | 1.32; 2.02 | 1.47; 2.16 | 1.32; 2.03 |
| Stolen, % | The same | 1; 1 | 11; 6 | 1; 2 |

The worst outbreak is 26, 30 and 29% faster in the three pairs, and the median 27 to 29%. All of the gain is in confirmation, which needs
one trip fewer across the network. There are two prices. The log is 200 ms later, by design. And the fleet uses half as much CPU again at one outbreak
a second, since each host now receives and checks both a certificate and a block.

## At once, or after a wait

"Try ordering at once, and confirming only after a wait of 400 ms" against "Confirm at once, and order afterwards: remove the wait", with 500 hosts.
The second scenario is `testing/scenarios/traitors/straddle.toml`: ten traitors and 39 outbreaks, most of them five at a time.

| | | | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|
| No faults | Time to immunity | Wait | 116, 121 | 114, 125 | 112, 120 |
| | | **At once** | 83, 94 | 82, 92 | 79, 85 |
| | Confirmed | Wait | 81, 86 | 81, 89 | 80, 88 |
| | | At once | 49, 53 | 49, 53 | 48, 53 |
| | In the last log | Wait | 116, 121 | 114, 125 | 112, 120 |
| | | At once | 314, 334 | 316, 325 | 311, 323 |
| | Cores busy | Wait; at once | 1.54; 2.12 | 1.57; 2.13 | 1.47; 1.96 |
| | Stolen, % | Wait; at once | 5; 12 | 5; 6 | 2; 0 |
| `straddle` | Time to immunity | Wait | 299, 499 | 329, 567 | 268, 596 |
| | | **At once** | 286, 436 | 311, 425 | 302, 450 |
| | Confirmed | Wait | 254, 454 | 290, 522 | 221, 552 |
| | | At once | 233, 390 | 277, 391 | 259, 405 |
| | In the last log | Wait | 555, 1,364 | 637, 5,898 | 525, 5,897 |
| | | At once | 472, 796 | 482, 724 | 742, 5,768 |
| | Stolen, % | Wait; at once | 3; 8 | 8; 1 | 3; 2 |

Confirming at once wins with no faults, and at the worst outbreak under attack. Under attack the medians overlap, where a prototype in the simulator had
predicted 138 ms against 316. The prototype began a certificate every 100 ms, and a stream of them is now paced to one in 300, which probably explains it.
In both versions the traitors can hold up the log for nearly 6 s, and immunity does not wait for it.

## Delivery

`testing/bench/peers/compare.py --only cordon floor gossipsub`: 2,000 hosts, no delay added, from the first certificate to the last host. Stolen: 2 to 3%.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The floor | 51, 55 | 52, 64 | 48, 52 |
| **Cordon** | 90, 101 | 89, 96 | 83, 86 |
| gossipsub | 71, 110 | 72, 95 | 68, 95 |
| **Cordon**, 10% dead | 78, 82 | 76, 83 | 75, 80 |
| gossipsub, 10% dead | 65, 76 | 67, 76 | 65, 74 |
| Cordon's confirmation | 14, 16 | 12, 16 | 12, 16 |
| ... with ten dead leaders | 14, 17 | 17, 18 | 14, 15 |

Cordon takes 1.7 to 1.8 times as long as the floor, and a quarter longer than gossipsub at the median. With 62 hosts to a core the bottleneck is CPU. [An earlier profile](../decisions/flood.md)
found that half of the CPU goes to checking the certificate, which the floor does too, and most of the rest is eight encrypted copies. A new profile, on a busy machine, showed no other large item.
Fewer neighbours would tolerate fewer lying relays. So both attempts kept every copy, and delayed the redundant ones so that other hosts' checks could go first:

1. "Try sending a certificate to four neighbours at once, and to the rest 50 ms later".
2. "Try a tree that reaches every host, with the whole flood 50 ms later", which is how the floor delivers.

One build of 378b745, with a switch for the three behaviours, ran these and the table above. Each run here had ten outbreaks with no faults, and seven with 10% of the hosts dead and
20% forwarding nothing.

| | | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| No faults | **Flood at once** | 87, 92 | 81, 88 | 84, 100 |
| | Four at once | 95, 104 | 78, 88 | 94, 114 |
| | Full tree | 105, 122 | 92, 100 | 147, 277 |
| With the faults | **Flood at once** | 74, 79 | 71, 73 | 80, 96 |
| | Four at once | 80, 90 | 75, 85 | 91, 103 |
| | Full tree | 105, 107 | 82, 92 | 99, 104 |
| Cores busy | In that order | 4.6; 5.1; 5.1 | 4.4; 5.0; 5.0 | 4.7; 5.2; 5.6 |
| Stolen, % | In that order | 5; 7; 7 | 0; 1; 1 | 3; 13; 22 |

Neither wins, even in the calm second run, and both cost over a tenth more CPU. We had guessed a gain of up to 30%. The likely reason is that each delayed copy wakes a host
again, and that the first hosts' timers expire while the last still wait for a core. A longer delay was not tried: it would be added to the wait of every host behind a failed relay.
"Go back to flooding a certificate to every near neighbour at once" removes both.

## A gap in the lab's record

A host checks a certificate only after it has read everything in its socket. The lab still recorded the arrival time of whichever packet the host was handling when it enforced. So `received_ms` was missing
for a host that got eight copies or fewer, and gave the ninth copy's time for the others. The lab's test asks only that one slow host has a time, and so missed the error.
The lab now uses the first copy. None of the figures above depends on that field.
