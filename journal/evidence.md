# Which case is the evidence

**The problem.** A member saves a case each time that it votes for it. Who may report changes with each handover and each change of keys, so
an earlier case may not be what was certified. The store told them apart by where they lay in its file, and the archive by the epoch in which
it had read them. Both answers changed when blocks were damaged and fetched again. [The audit](independent-audit.md#after-the-fix) had found one loss, and a reader two more ways.

| Tried, on that code | Result |
|---|---|
| Damage each subset of five blocks, at every host that has a case | With blocks 1 and 3 damaged, 4 of 11 hosts lost sight of it |
| Revoke a signature, allow it, change a reporter's key, and certify it again | A past holder served the old case |
| Random seeds, with a new check at their end | A stale case was served in 2 of 10,000 |

**The choice.** A member's proof already names the height for which it was checked. Now a copy does too, and the evidence is the case that names the
certifying block's height (`host/src/cases.rs`). The store and the archive use that one index. It never drops a case, and does not look at
the blocks on the disk. All three trials pass, the last for 20,000 seeds. It costs each host 8 bytes a block, to find an entry's height.

**Options not taken** (reasoned, not built).

- *Check the reports of each case when it is read.* That is the true test, but it costs f+1 seals and a hash of the input for each case at each start.
- *Date a copy by the block before it in the file.* That needs no new record, but damage to that block would disown the copy.

## What the new check and a second reader then found

| Fault | Now |
|---|---|
| A power cut tore a member's case and kept the precommit after it. It signed without the case, and lost its seat before it had copied it. One seed of 830,000 (39064, 7 seats) | All who sat keep copying, seat or no seat. That seed tears the same record, and passes |
| Each case that arrived put the next ask off, before any check. One liar with 2 MB a second held a host to 1 ask a minute, against 30 | Only a case with sound reports counts, and for 2 s after an ask at most |
| A copy from an earlier version was never replaced when its signature was certified again | It is served, and copied again |

Dropping a precommit whose case is torn would have been simpler. But a host cannot tell that from damage to the case of a precommit that it has sealed, and would forget its lock (reasoned).

## What can still lose the last copy

The simulator asks that a correct signer with its disk has the case, and that all who should keep it then get it. We also ran it
asking for the case whatever had happened. **It was gone in 15 of 30,000 seeds** with 4 seats. In each, every member that had saved the case
lost its disk or left the fleet within 3.5 s of the block (in 13, within a second), and nobody had copied it yet. They were never more than f at once, since a member counts as recovered
once it has the log. The entry stands then, and `cordon audit` reports it.

Custodians wait 300 ms so that gossip goes first, and we left that. But an operator who empties disks in turn had no way to see that a member was still copying, so there is now
`cordon_cases_missing`. A case that rots while its host runs is still not missed until the next start.
