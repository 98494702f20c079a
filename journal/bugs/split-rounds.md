# Traitors who lead in a row hold up the log for seconds

Ids: committee-14. Partly fixed.

**How it shows.** The traitors are the next f leaders, and spend two true bugs on each round. With 31 seats, an entry then waited for up to 8 s in the simulator, and revocations wait with it.
On a busy machine the lab's `traitors/straddle` took 11 s, and so fails its check `log_deadline`. Confirmation and enforcement are on time. During a handover, a lying nominee's keys would do in place of the bugs.

**Cause.** Any rule that counts prevotes has a threshold, and traitors who show their votes to only some members put members on both sides of it. So only a correct leader ends the height,
and the order of the leaders was public.

**Fixed for traitors who hide together.** Each ballot names the seats whose prevotes its sender lacks, and members ignore a seat that f+1 name (`committee/src/suspects.rs`). The attack above then ends in round 2 or 3.
It is easy to adapt, though. Each traitor can show the other members a harmless prevote until its own turn to lead. We added that attack, and made its rounds cheaper: a proof is now [a voucher](../decisions/abstention.md) and needs no replay, so the first f leaders get the short timeout.

These are the times to the log in virtual ms, as median and worst, with the share that took over 1 s. Each has 31 seats, 16 seeds and about 100 detections.

| | Hiding together | One at a time |
|---|---|---|
| Before | 3,343 and 4,947; all | 2,343 and 3,756; 91% |
| With suspects, and no late round among the first f+1 leaders | 436 and 631; none | 2,296 and 3,623; 87% |
| And the short timeout | 436 and 631; none | 1,160 and 2,484; 53% |

A view change sends no message of its own, and traitors can force at most 3+f rounds, each of a fixed length. Adding up the waits gives about 0.5 s for a round, if they send every vote just in time. We did not build that attack.
Members could also pass on each other's prevotes, which would convict the adapted traitors. But a traitor can instead send one prevote to all, and its voucher to only a few, so we left that out.

**Leaders by lot.** The first f+1 leaders are now [drawn by a verifiable random function](../decisions/leaders.md), so no choice of seats helps an attacker. Tickets travel in ballots, from round 2 on, and only one that would win is checked.
We strengthened the attack too: a traitor that has led sends its prevote late, so that it is not suspected and can win again. These are from `cordon-sim deadlines --only "None, SplittingUnseen" --first 1000 --seeds 100`, and `cordon-sim fleet --only SplittingUnseen`.

| | By turn (above) | By lot |
|---|---|---|
| To the log, median and worst | 1,160 and 2,484 | 376 and 1,523 |
| Over 1 s | 53% | 6 of 448 |
| To the last of 40,000 logs | 2,900 | 1,280 |

Sending each proposal with its ticket would save the wait for the leader. But the proposal would then be made before the last round's locks were known, and traitors could spoil every round by locking one member.
Traitors know their own tickets for the whole term, and the last to accept a seat can try many keys. So they can choose one height at which their chances are better than a third. Only a threshold coin would prevent that.

**A steward.** Lots gave traitors a new chance at every height. Now the leader that ends a contested height leads round 2 of the later ones, until another needs a lot (`committee/src/leaders.rs`). Lots still begin in round 3, so a corrupted steward adds no round.

Alone, that gained nothing. A trace showed all 31 members prevoting for a correct steward's batch, and twelve then precommitting nil. Traitors had made six correct members fetch proofs in round 1, so the rest had marked them as slow, and gave up without them.
A member that has followed a leader now awaits every prevote. These are 16 fresh seeds from 5000, each with 5 s of `SplittingUnseen` and `Trouble::Stream(20)`.

| | Heights that needed a lot | Entries over 1 s | Worst, ms |
|---|---|---|---|
| Before | 101 of 179 | 6 of 167 | 1,348 |
| Awaiting every prevote | 99 of 179 | 6 of 167 | 1,348 |
| A steward | 70 of 186 | 7 of 171 | 1,195 |
| **Both** | 16 of 191: the first of each run | 2 of 179 | 1,122 |

The first contested height of a term is as it was. So the two-second runs above hardly change: 5 of 448 are late, and the worst takes 1,309 ms.

Traitors see the next round's lot before a round ends, so one that leads can give way in time to become the steward. Each steward after a term's first is therefore the winner of the lot *after* the block's round.
By reasoning, that one is correct at least four times in nine, whatever they do with the lots that they have seen. They can still wait for a height at which their own tickets are low.

A traitor that is the steward could keep an entry out of the log and stay in its post, because followers refuse its batch only if they saw a quorum prevote for that entry. One slow correct member prevents that.
With seven seats, nine blocks in a row left out a revocation, which took 2.2 s. Members now ignore the steward while two blocks have left out an entry, and that run takes 0.8 s. So a long backlog has no steward.

**In a stream, those two blocks still make an entry late.** In seed 5002 of `deadlines --only "Stream(100), Lab(Censor)"` one took 1,334 ms. We had guessed that censors won several lots, but a trace shows only one height with a lot.
Blocks 3 and 4 were then decided in round 2, which the steward leads, without an entry that the member we traced had prevoted for. Block 5 had it, and each block began 450 ms after the last. The test is `a_censoring_steward_does_not_make_the_log_late`.
Leaving out the gap after such a block would mend it, but would let traitors make every host check more blocks. That was not built.

| Rejected by reasoning | Why |
|---|---|
| Bar a leader whose round failed | A traitor that shows its winning ticket to a few makes the runner-up's round fail, and so gets a correct seat barred |
| Propose only confirmed signatures in some rounds | Fresh bugs could not split those, but a polka that is shown to a few could, and the lots would come later |
| Followers pass on the leader's prevote | The leader then sends it just before the timeout, or not at all |

**An earlier fix.** Timeouts grew with every round, so each traitor's round lengthened the next. They now grow only after f leaders have failed, since traitors can cause that many failures on any network.
With three seeds in the simulator, the wait fell from between 6.1 and 7.5 s to 4.7 s. That is still late.

**Cost.** If the network is slower than the fleet's `round_trip` allows for, a height can take f more rounds before its timeouts are long enough.

**What has been tried.** Giving those rounds the short timeout of round 0 brought the wait to 3.2 s, and to 3.1 s if they could also end early. That was left out at first, because it left a correct leader no time to fetch and replay a candidate.

**How far any design could go.** Traitors can give members different true bugs, so members must agree on which comes next, and that is consensus. Fischer and Lynch (1982) showed that f faults can hold any deterministic consensus for f+1 exchanges,
even on a network with a known delay. Each traitor spends itself on one exchange, in which some members must wait for it in vain. A coin makes such a run unlikely, but does not rule it out.

| With 80 ms between the farthest | f+1 exchanges take |
|---|---|
| 31 seats, waiting only for the network's 40 ms | 0.44 s |
| 31 seats, waiting 80 ms as Cordon does, for a sync and a busy scheduler too | 0.88 s, and 1 s with a trip each for the reports, the voucher and the certificate |
| 76 seats, waiting only for the network | 1.04 s |

So no design keeps 1 s in every fleet. That is not a proof for 31 seats on a perfect network.

**The bound.** Traitors lead k rounds in a row with a chance under 3⁻ᵏ, and in this attack each costs about 0.2 s. If they win every lot, turns end the height within f+1 more rounds, where it used to end by round 3+f.

**Test.** `testing/sim/src/adversary/known_bugs/split_rounds.rs` is expected to fail at 1 s. `adversary/split_rounds.rs` holds the same attack to 2 s, and to one height with a lot.
