# Push against repair, again: flood the neighbours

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
near neighbours that have not sent it here. Of two neighbours, the first to have the block sends it to one
that needs waking anyway, and that one sends nothing back. So a host is woken about once, though it gets
eight copies. And since the flood *is* the repair, dead and swallowing relays add no timer to anyone's wait.
The tree only has to start the flood everywhere at once, so it reaches one host in 16.

The commit "Flood new blocks to near neighbours at once..." replaces the one with the other.

| 40,000 hosts on 160 cores: last healthy host, median and worst, ms | Trees and announcements (8 outbreaks) | Flood (4) |
|---|---|---|
| No faults | 584, 629 | 532, 725 |
| All at once | 1,391, **2,270** | 1,169, 1,237 |

With no faults that shows no gain. The gain is under faults, and in what a stream of blocks costs.

**The price** is bytes: 12 KB a host for each block where it was 3.5, all of it within a few racks. And in the lab
"near" means the same machine, so the flood stays out of the tunnel, which flatters us beside the floor.

## What else we tried

| Idea | Result | |
|---|---|---|
| Keep the members' keys unpacked | 207 µs a check against 290 | Kept: see [certificates](certificates.md) |
| Poly1305 without its vector code | 2.2 µs a datagram against 3.7; 0.3 against 1.3 for a small one | Kept |
| Whole-program optimisation | About 3% | Not worth the build time |
| No address randomisation | About 10%, we think because processes then share the branch predictor | Not in a security daemon |
| `SCHED_BATCH` | 381 ms against 392 (10,000 hosts, 6 outbreaks each) | No difference |

## A bug that only the full scenario showed

In `all-at-once` a few dozen hosts got each block a second after the rest. We blamed the scheduler. They had
all been forgers in an earlier round: their neighbours remembered the heights that they had claimed, and so
did not send them the true block. A host now takes no neighbour to have a block that it has not seen itself.
