# One lying neighbour made a long catch-up twelve times slower

Ids: network-8. Fixed.

**How it showed.** In virtual time, a near neighbour sent empty pages for heights a little beyond the host's. 10,000 blocks from peers 80 ms away then took 23.0
s, against 1.9 s.

**Cause.** A host keeps any peer's early page, even an empty one that nobody asked for. These fill the 16 places, so each true page that arrives during a check
is dropped.

**Fix.** When the places are full, a longer page replaces the shortest. A false page that is as long as the true ones cannot be stepped over, so it is
checked, and its sender is shunned.

**Test.** `crates/protocol/host/tests/host/early_pages.rs`.

**Cost.** None.
