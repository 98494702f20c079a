# A flipped bit in `last-vote` or `anchors` was believed

Ids: core-111. Partly fixed.

An independent test of the core listed it as a lead.

**How it showed.** With the next height in `keys/last-vote`, a member did not vote on that block. With a greater height in `keys/anchors`, a host that had lost its data was never ready.

**Cause.** Neither file had a check. A read error also counted as an empty file, so a host forgot its vote, or trusted the first committee again.

**Fix.** `anchors` has a check, which 0.2.0 ignores. A file that fails it counts as lost, as `high-water` does. A read error stops the start, as one on the keys beside them does. A file of 0.2.0 gains its check when it is next written.

**What is left.** A check in `last-vote` was tried and undone, because it [made a member forget a vote of 0.2.0](vote-noted-by-the-last-release.md). Damage to that file is still believed.

**Test.** The expected failure `disks/damaged_vote_and_anchors.py`. The read error has no test.
