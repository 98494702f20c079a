# Push against repair, again: flood the neighbours

A host that receives a new block checks it once and sends it at once to all of its 16 near neighbours that have not sent it the block.
This flood replaced a second tree and a wave of announcements, because each announcement woke a host separately, and waking is what costs CPU.
Dead or lying relays now add no timeout to any host's wait, at the price of more bytes.

**The problem.** At 40,000 hosts with no faults the last host had a block 400 to 500 ms after the
certificate, twice the floor. [The first round of tuning](crowded-gossip.md) had only moved the
announcements out of the push's way. Figures are from 8-core EPYC virtual machines with 208 to 250
hosts to a core, and up to 40% of their time stolen. Each is one run unless it says otherwise.

## Where a host's time went

A profile of one machine, in ms of CPU for each host and each block:

| | Two trees, then announcements | One thin tree, then a flood |
|---|---|---|
| Checking the certificate | 0.35 | 0.35 |
| The rest of the push | 0.25 | 0.35 |
| Announcements | **0.9** | Four small packets, after the last host has it |
| Writing the block, seconds later | 0.25 | the same |

We had been counting packets. What costs is being *woken*: a host that has not run for a second has
nothing in any cache, and its first packet costs as much as the next twenty. Announcements were small,
but each came by itself.

## The design that avoids it

A host reads everything that is waiting, checks the block once, and sends it at once to those of its 16
near neighbours that have not already sent it to this host. Of two neighbours, the first to have the block sends it to the other,
which has to be woken anyway and sends nothing back. So a host is woken about once, though it gets
eight copies. And since the flood *is* the repair, relays that are dead or forward nothing add no timer to anyone's wait.
The tree only has to start the flood everywhere at once, so it reaches one host in 16.

The commit "Flood new blocks to near neighbours at once..." replaces the announcements with the flood.

| 40,000 hosts on 160 cores: last healthy host, median and worst, ms | Trees and announcements (8 outbreaks) | Flood (4) |
|---|---|---|
| No faults | 584, 629 | 532, 725 |
| All at once | 1,391, **2,270** | 1,169, 1,237 |

With no faults that shows no gain. The gain is under faults, and in what a stream of blocks costs.

**The price** is bytes: 12 KB a host for each block where it was 3.5 (both reasoned), all of it within a few racks. And in the lab
"near" means the same machine, so the flood stays out of the tunnel, which flatters us beside the floor.

## What else we tried

| Idea | Result | |
|---|---|---|
| Keep the members' keys unpacked | 207 µs a check against 290 | Kept: see [certificates](certificates.md) |
| Poly1305 without its vector code | 2.2 µs a datagram against 3.7; 0.3 against 1.3 for a small one | Kept |
| Whole-program optimisation | About 3% | Not worth the build time |
| No address randomisation | About 10%, we think because processes then share the branch predictor | Not in a security daemon |
| `SCHED_BATCH` | 381 ms against 392 (10,000 hosts, 6 outbreaks each) | No difference |

## Why it still takes 1.7 times the floor

We expected the flood and the cheaper check to pass gossipsub at 2,000 hosts on 32 cores. They did not: 85 ms
against 70, and a floor of 52 ([benchmarks](../runs/benchmark-history.md#against-others)). A profile of the first 70 ms
of each delivery, on a Xeon that had other work, in µs for each host:

| | |
|---|---|
| Curve arithmetic, which the floor does too | 390 |
| The kernel: sending 52, entry and exit 23, waiting 16, receiving 13, the rest 20 | 125 |
| Encrypting and decrypting datagrams | 55 |
| Allocating and copying | 55 |
| The check's hashes | 25 |
| Decoding and encoding | 20 |
| Everything else | 95 |

The lab's probes and the hosts' other threads are 4% of that. No one item is large. To be within 1.25 times the floor,
all that is not the check would have to shrink by half, and most of it is the price of eight encrypted copies.

We built two remedies, and ran the three builds in turn, three times. The machine was too busy for times to mean
anything, so the figure is the total CPU time divided by that of the curve arithmetic, which neither remedy touches.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| As it was | 1.99 | 2.17 | 2.16 |
| A whole flood in one `sendmmsg` | 1.98 | 2.21 | 2.13 |
| ... and its copies decoded once | 2.04 | 2.08 | 2.14 |

That cannot show a gain of a few percent, and shows none larger, so neither was committed. A send costs what the kernel
does for each datagram, and not the call. Not tried: a faster cipher, which could save 7% at most, and `recvmmsg`, 2%.

## A bug that only the full scenario showed

In `all-at-once` a few dozen hosts got each block a second after the rest. We blamed the scheduler. They had
all been forgers in an earlier round: their neighbours remembered the heights that they had claimed, and so
did not send them the true block. A host now never assumes that a neighbour has a block which the host has not seen itself.
