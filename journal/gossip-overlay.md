# Gossip: what we read, and the overlay

**The problem.** The *last* healthy host of 40,000 counts, with 10% dead and 20% swallowing.

## What the reading taught

- **Karp et al.**: push alone is fast at the start and wasteful at the end; pull is the reverse.
  The last 1% is a pull problem.
- **Bimodal Multicast and Plumtree**: push down a tree, and repair with small announcements.
  Plumtree learns its tree from traffic, which a swallower games, and one entry an hour is too
  little traffic to learn from.
- **Fireflies**: neighbours from rings derived from identities, so nobody picks its place.
- **Drum**: keep push and pull apart, and bound what strangers can make a host do.

A host that has heard nothing does not know it. So either it polls, which costs all day, or
others tell it. With 30% of sources bad, 40,000 x 0.3^n must be small: n is 14 or more, whatever
the design. The only freedom is in how small those packets are, and when they go.

From early prototypes (2,400 processes, ms to the last host): gossipsub 223, iroh-gossip 303, push
and announce over plain UDP 118. Serf took 1.2 s, and 8.1 s with 10% killed.

## What we chose

This was for two trees and a wave of announcements. [A flood](flood.md) now uses the same rings.

- **Rings as offsets.** A ring is "my position plus or minus one random offset". Each host hears
  from exactly 16, and derives them with a few hashes and no table of 40,000.
- **Symmetric links**, so an announcement heard is one that need not be sent. That halves them.
- **One ring or tree is redrawn each epoch**, not all. The starting design redraws everything,
  which has every host derive some 20 link keys, 40 core-seconds across the fleet, during just
  the handover in which an outbreak must still meet its deadline.
- **A claim of height only earns a place in a queue of pulls**, and two peers race for each page.
  Nothing waits on a claim, so lying about height gains nothing.
- **Poll peers are kept when silent.** Our first sketch replaced them. On paper, a group that is
  cut off then converges on polling only itself, and stays cut off after the network heals.
