# Which saved candidate is the evidence

The evidence for a signature is its candidate, which is the exploit's input together with the f+1 reports that backed it, and a host may have saved several candidates for one signature.
Each saved candidate now records the log height for which it was checked, and the evidence is the one that names the height of the certifying block.
Everyone who was on the certifying committee keeps copying that evidence, even after losing its seat.

**The problem.** A member saves a candidate each time that it votes for it. The set of hosts that may report changes with each handover and each change of keys, so
an earlier candidate may not be the one that was certified. The store told candidates apart by where they lay in its file, and the archive (the part of a host that copies evidence) by the epoch in which
it had read them. Both answers changed when blocks were damaged and fetched again. [The audit](independent-audit.md#after-the-fix) had found one loss, and a reader found two more ways to lose evidence.

| Tried, on that code | Result |
|---|---|
| Damage each subset of five blocks, at every host that has a candidate | With blocks 1 and 3 damaged, 4 of 11 hosts lost sight of it |
| Revoke a signature, allow it, change a reporter's key, and certify it again | A past holder served the old candidate |
| Random seeds, with a new check at their end | A stale candidate was served in 2 of 10,000 |

**The choice.** A member's proof already names the height for which it was checked. Now a copy does too, and the evidence is the candidate that names the
certifying block's height (`crates/protocol/host/src/interface/candidates.rs`). The store and the archive use that one index. It never drops a candidate, and does not look at
the blocks on the disk. All three trials pass, the last for 20,000 seeds. It costs each host 8 bytes a block, to find an entry's height.

**Options not taken** (reasoned, not built).

- *Check the reports of each candidate when it is read.* That is the true test, but it costs f+1 seals and a hash of the input for each candidate at each start.
- *Date a copy by the block before it in the file.* That needs no new record, but damage to that block would disown the copy.

## What the new check and a second reader then found

| Fault | Now |
|---|---|
| A power cut tore a member's candidate and kept the precommit after it. It signed without the candidate, and lost its seat before it had copied it. One seed of 830,000 (39064, 7 seats) | All who sat keep copying, seat or no seat. That seed tears the same record, and passes |
| Each candidate that arrived put off the next request for evidence, before any check. One liar with 2 MB a second held a host to 1 request a minute, against 30 | Only a candidate with valid reports counts, and for at most 2 s after a request |
| A copy from an earlier version was never replaced when its signature was certified again | It is served, and copied again |

It would have been simpler to drop a precommit whose candidate is torn. But a host cannot tell a torn write from later damage to the candidate of a precommit that it has already sealed, and in that event it would forget its lock (reasoned).

## What can still lose the last copy

The simulator requires that a correct signer with its disk has the candidate, and that all who should keep it then get it. We also ran it
requiring the candidate to survive whatever had happened. **It was gone in 15 of 30,000 seeds** with 4 seats. In each, every member that had saved the candidate
lost its disk or left the fleet within 3.5 s of the block (in 13, within a second), and nobody had copied it yet. No more than f members were faulty at once, since a member counts as recovered
once it has the log. The entry stands then, and `cordon audit` reports it.

Evidence replicas wait 300 ms so that gossip goes first, and we left that. But an operator who empties disks in turn had no way to see that a member was still copying, so there is now
`cordon_candidates_missing`. A candidate that rots while its host runs is still not missed until the next start.
