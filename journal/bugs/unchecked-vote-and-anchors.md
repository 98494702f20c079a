# A flipped bit in `last-vote` or `anchors` was believed

Ids: core-111. Fixed.

An independent test of the core listed it as a lead.

**How it showed.** With the next height in `keys/last-vote`, a member did not vote on that block. With a greater height in `keys/anchors`, a host that had lost its data was never ready.

**Cause.** Neither file had a check. A read error also counted as an empty file, so a host forgot its vote, or trusted the first committee again.

**Fix.** `anchors` has a check, which 0.2.0 ignores. A file that fails it counts as lost, as `high-water` does. A read error stops the start, as one on the keys beside them does. A file of 0.2.0 gains its check when it is next written.

**A failed attempt.** A check in `last-vote` was tried and undone, because it [made a member forget a vote of 0.2.0](vote-noted-by-the-last-release.md).

**The vote's fix.** The file has the vote twice, and the second copy has a check, so damage to either loses nothing. The first copy's height is padded to ten bytes. 0.2.0 reads that but never writes it, so its own vote is told from damage, and is believed. A note that 0.2.0 wrote has no check until the member's next vote.

**Test.** The case `disks/damaged_vote_and_anchors.py`, and the tests in the store's `notes.rs`, which try every value of every byte. The read error has no test.
