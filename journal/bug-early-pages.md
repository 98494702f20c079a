# One lying neighbour makes a long catch-up twelve times slower

Ids: network-8. Open.

**How it shows.** In virtual time, a near neighbour sent empty pages for heights a little beyond the host's. 10,000 blocks from peers 80 ms away then took 23.0
s, against 1.9 s.

**Cause.** A host keeps any peer's early page, even an empty one that nobody asked for. These fill the 16 places, so each true page that arrives during a check
is dropped.

**The fix to try.** Keep only pages that were asked for and are not empty, and give each sender its own share of the places.

**Test.** `crates/protocol/host/tests/host/known_bugs/early_pages.rs`.
