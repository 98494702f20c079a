# Admission: aggregators damp a storm, and ranking keeps junk out of the way

Before a host that has detected an exploit sends the input anywhere, it asks five hosts in its datacenter, called aggregators, whether that bug is already being submitted.
If the bug is new, the host has the input replayed by witnesses from a list that is fixed for that host, and sends their f+1 reports to the committee as one candidate.
Committee members replay first the candidates whose reporters come early in the sender's list, so liars who choose their own accomplices go to the back of the queue.

**The storm, on paper.** If 5,000 detectors a second each send a 64 KB input to 16 witnesses and
31 members, that is 15 GB a second. Even the third of them that detect the worm before they are immune would swamp the
network that the signature must cross. So the storm has to be damped before the input is sent.

| Option | Why not |
|---|---|
| Members pull the inputs that they lack | A lone detection loses a round trip of 80 ms, and the witnesses are still swamped |
| Random back-off, as in reliable multicast | A lone detection waits out the whole back-off window |
| Witnesses are assigned by bug, so that they see each bug once | Fake bugs cost nothing, so liars would try 30 million of them until 11 of the 16 witnesses were accomplices |
| A counter in each datacenter hands out turns | Liars who know the signature take all the turns, and the true detection waits behind detectors that do not exist |
| **Aggregators, which say "wait" only for a bug that they have replayed, and then submit it themselves** | Chosen. A lone detection pays for one round trip inside its datacenter |

**Junk.** Witnesses are assigned by the *detector's* identity, which a liar cannot vary. A member ranks a candidate by
how far down the detector's list of witnesses its reporters stand. Members accept only whole candidates, so they keep no state
for a single report, and each report in a flood of single reports costs only one decryption.

**A host's list of witnesses never changes.** At first each draw of a new committee reshuffled the lists, so that a liar whose list happened to hold accomplices would not keep it.
The audit found what that cost. A candidate that was witnessed just before a draw ranked as junk ever after, and so
did one that an outgoing member passed on. Ranking by the better of two draws' lists would double a liar's chances,
and gathering the reports again costs time. A liar with a lucky list loses its rank anyway once it is found lying. So the list is now fixed,
and a candidate that comes from a member of this term or the last is given a trusted rank.

**A trap that we nearly built.** The obvious response to a false candidate is to ban its reporters and
void their reports. But then a banned liar can witness an honest detector's candidate *truthfully*. The candidate
falls below f+1 valid reports, and the true detection is refused. So a ban only moves a *sender* to the back of the queue.
Even that proved too harsh: see [liars](liars.md#bans-were-the-worst-of-it).
