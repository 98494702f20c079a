# Admission: marshals for the storm, rank for the junk

**The storm, on paper.** 5,000 detectors a second, each sending a 64 KB input to 16 witnesses and
31 members, is 15 GB a second. Even the third of them who fire before immunity would swamp the
network that immunity must cross. The damping has to come before the input is sent.

| Option | Why not |
|---|---|
| Members pull inputs that they lack | Costs the lone catch a round trip of 80 ms, and the witnesses are still swamped |
| Random back-off, as in reliable multicast | The lone catch waits out the whole window |
| Witnesses assigned by bug, who see each bug once | Fake bugs are free, so liars would try 30 million until 11 of the 16 were friends |
| A counter in each datacenter that hands out turns | Liars who know the signature take all the turns, and the true catch waits behind a crowd that is not there |
| **Marshals that say "wait" only for a bug that they have replayed, and then pursue it themselves** | Chosen. A lone catch pays one trip inside its datacenter |

**Junk.** Witnesses are assigned by *detector*, which a liar cannot vary. A member ranks a case by
how far down that list its reporters stand. Members take only whole cases, so they keep no state
for a single report, and a flood of those costs one decryption each.

**The list stays the same.** At first each draw dealt the witnesses anew, so that no liar would stay lucky.
The audit found what that cost: a case that was witnessed just before a draw ranked as junk ever after, and so
did one that an outgoing member passed on. Ranking by the better of two draws would double a liar's chances,
and gathering again costs time. A lucky liar is dealt with by its strikes anyway, so the list is now fixed,
and a case from a member of this term or the last is trusted.

**A trap that we nearly built.** The obvious response to a false case is to ban its reporters and
void their reports. Then a banned liar witnesses an honest detector's case *truthfully*, the case
falls below f+1, and the true catch is refused. So a ban only sends a *sender* to the back.
Even that was too much: see `liars.md`.
