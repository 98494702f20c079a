# Gossip: what we read, and the overlay

Each host computes its own gossip neighbours from the roster, so no host can choose its place in the overlay.
New blocks are pushed to those neighbours, and a host that missed one finds out from announcements and from polling, and then pulls it.
Pushing gives speed, and pulling reaches the last few hosts even when many relays are dead or lying.

**Superseded in part.** [A flood among near neighbours](flood.md) has replaced the two trees and the wave of announcements, and uses the same rings.

**The problem.** The deadline applies to the *last* healthy host of 40,000, while 10% of the hosts are dead and 20% receive messages but forward nothing.

## What the reading taught

- **Karp et al.** show that push alone is fast at the start and wasteful at the end, and that pull is the reverse.
  So the last 1% of hosts are best reached by pull.
- **Bimodal Multicast and Plumtree** push down a tree, and repair with small announcements.
  Plumtree learns its tree from traffic. A host that forwards nothing can exploit that, and one entry an hour is too
  little traffic to learn from.
- **Fireflies** takes neighbours from rings that are derived from identities, so no host picks its own place.
- **Drum** keeps push and pull apart, and bounds the work that strangers can make a host do.

A host that has missed a message does not know that it has. So either it polls, which costs something all day, or
other hosts tell it. If each host has n sources and 30% of sources are bad, then 40,000 x 0.3^n hosts hear nothing. For that to be small, n must be 14 or more, whatever
the design. A design can only choose how small those packets are, and when they are sent.

Early prototypes with 2,400 processes took this many ms to reach the last host: gossipsub 223, iroh-gossip 303, and push
with announcements over plain UDP 118. Serf took 1.2 s, and 8.1 s with 10% killed.

## What we chose

These choices were made for two trees and a wave of announcements.

- **A ring is an offset.** A host's two neighbours in a ring are at its own position plus and minus one random offset. Each host hears
  from exactly 16 neighbours, and derives them with a few hashes and no table of 40,000.
- **Links are symmetric**, so a host that hears an announcement from a neighbour need not send one back. That halves the announcements.
- **One ring or tree is redrawn in each epoch**, and not all of them. The starting design redrew everything.
  Every host would then derive some 20 link keys, which is 40 core-seconds across the fleet, during the very
  handover in which an outbreak must still meet its deadline.
- **A peer that claims a greater height only earns a place in a queue of peers to pull from**, and two peers race for each page of blocks.
  Nothing waits on a claim, so lying about height gains nothing.
- **A host keeps polling a peer that is silent.** Our first sketch replaced such peers. On paper, a group that is
  cut off then ends up polling only its own members, and stays cut off after the network heals.
