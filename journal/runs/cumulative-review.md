# The review of cumulative certificates

The log's hash now commits to where each block begins. An archivist now counts a covered block as missing if it lacks the cover.
Both defects were found by reading the change that brought cumulative certificates, and neither by a test.

## Entries could be moved between the blocks of a run

A cumulative certificate seals a height and the hash of the last entry. That fixed the entries of a run and the number of its blocks, but not the
boundaries between them. A liar could send `[a] [b, c]` for `[a, b] [c]`. No false signature got in. But the state records the height of each signature,
so the host would disagree with every later checkpoint, and its peers would shun it when it passed on the tail of that run. An excerpt in a state transfer
could likewise leave out the start of its block, and that was so before cumulative certificates.

The first entry of a block is now hashed under another label, which costs nothing. We also considered a second running hash in the cumulative precommit.
That needs more state, and would not have mended excerpts.

The simulator missed it because its liars changed a run's entries and kinds, and never its boundaries. They now try, but 6,000 random seeds did not find the
planted bug, so a script makes the case. Our audit missed it because it was written from the same description of the hash.

## A torn cover went unnoticed

An archivist that fills a gap may get the missing block as a covered one, and then replaces its ordinary copy of the covering block. If a power cut tore that
last record off, the store had a record for every height and called itself whole, yet could never serve the covered block. `Store::missing_through` now looks for the cover.
The simulator missed it because it asks whether an archivist has each block, and not whether it can serve each.

## What held

We found no way for a correct member to seal a cumulative precommit without the replays. Its list of missing candidates is rebuilt when it takes its seat, and it takes its
seat anew after a restart, a handover or a state transfer. The list includes revoked signatures and retired builds.
