# A stream of true bugs: spacing the blocks

The committee makes the first block of a burst at once, and leaves a gap before each later one, so that bugs which arrive meanwhile share a block.
Every host pays to check each block, so without the gap a stream of true bugs could overload the whole fleet.
We also shortened contested rounds, so that a bug which just misses a block is still confirmed within 1 s.

**Superseded in part.** The setting `push_time_ms` has been removed, every fleet has [the same pacing](confirm-first.md#pacing), and protection no longer waits for a block.

**The problem.** Every host pays for each block, however few entries it has. With 208 hosts to a core the
fleet takes two or three blocks a second, and the committee can make ten. Twenty bugs at once made a
handful of blocks, and their gossip took the cores from the detectors and witnesses of the bugs still to come.
In `split-committee` at 40,000 hosts, 15 of 120 outbreaks were late, the worst by ten seconds.

On a real fleet a block takes some 20 ms and this does not arise. But any fleet has some rate that is too
much, and traitors with a supply of true bugs choose the rate.

| Option | Verdict |
|---|---|
| Make a block cheaper | Done ([the flood](flood.md)). 3 of 120 were still late |
| Check only the newest of several certificates | No: every host checks every certificate |
| A fixed least time between blocks | A lone detection just after a handover would wait for nothing |
| **A budget: the first block goes at once, and later ones wait** | Chosen. What arrives meanwhile shares a block |

The gap is 2.5 times the amount by which `push_time_ms` exceeds 20 ms, so it is zero unless an operator says that the
fleet is slow, and it is at most 450 ms, which leaves room for a view change within the second.

Spacing moves time from delivery to confirmation. A minute of two bugs a second, one run each, median and worst in ms:

| | Confirmed | Last healthy host |
|---|---|---|
| Not spaced | 115, 686 | 568, 1,036 |
| Spaced | 331, 503 | 614, 783 |

The median is worse. The worst case, which is the figure that the promise is about, is better.

**The second block.** At first two blocks could go together. A burst of twenty bugs then took three blocks: one for the
quickest candidate, one for the small inputs, and one, a whole gap later, for the large inputs. We then made the second block wait half
a gap after the first (later three quarters, counted from when the first began), and it took all the remaining bugs. In `split-committee` the last host went from 1,493 and 3,237 ms (median and worst) to 1,073 and
1,517, but the three slowest machines were replaced between those runs, so the change may not explain all of that.

## A slow height, and then a gap

In the seventh run of `all-at-once` one outbreak took 1,064 ms to confirm. Most members had its candidate by 100 ms, and none voted on it until 684. A height for two new members' keys had
just begun, and took three rounds, which a new candidate cannot join. Then the candidate waited half a gap more. We had meant 450 ms to be all that a candidate could wait, and had forgotten the
wait for the height. **The simulator had never run with blocks spaced.** It showed the same.

Our first fix counted a candidate's wait from when it was admitted. That made late confirmations rarer and did not end them: under ten `slow` traitors and 20 true
bugs a second, 34 of 200 seeds were late before it and 7 after. We also took the unspaced committee to be in time, at 994 ms. On 300 more seeds it was late in 3.

### Where the time went

A candidate that just misses a height waits for that height or for the gap, whichever is longer, and then for its own height. So the gap was not the main trouble. Traces showed heights of 400 to 790 ms:

- **Members began at different times.** Each kept its own account of the gap. In one run 19 had voted, and waited 380 ms for the other two.
- **Late prevotes split round 1.** Members with every proof voted at once. Those that waited for a proof heard the traitors' first prevotes meanwhile, and made a larger union.
- **A split round ran two timeouts,** even when every prevote was in and there was no polka.

### What we tried

Each row adds to the last. `slow` at 20 a second, spaced, on seeds that we tuned on:

| Rule | Seeds | Worst of a run, ms: median, worst | |
|---|---|---|---|
| A member that sees f+1 vote does not wait for its own gap | 60 | 840, 1,038 | Kept |
| The gap runs from when the last height *began*, and a full block has none | 120 | 825, 1,029 | Kept. It replaces the first fix |
| A first prevote that comes after round 0 adds nothing to the union | 120 | 631, 924 | Kept |
| f+1 nil precommits end the wait for a polka | 800 | 632, 950 | Kept: it helps against `partial` |
| A round ends once it has a polka and one nil precommit | 200 | 636, 927 | Taken out again: traitors can always send such votes |
| A round ends once every prevote is in and there is no polka | 700 | 630, 978 | Kept |
| Round 2 proposes what f+1 prevoted in round 1 | 700 | 630, 873 | Kept |

Leaving round 1 at once, as members do with round 0, left locks hidden and took 1,284 ms. Proposing what f+1 had prevoted in *every* later round let members swap sides until round 9.
We did not try a shorter gap, which makes more blocks. Nor did we try skipping the gap after a slow height, because the worst case is a quick height, a gap, and then the slow height.

### What we got wrong on the way

- **We tuned on two kinds of traitor, and fresh seeds of a third were late in 118 runs of 300.** We had ended a round as soon as no polka was possible, so members counted different
  prevotes, split round 2, and reached a leader. A `censor` then left the candidate out, and all followed it, as they always would have. Now the round waits for every prevote,
  and before round 8 nobody follows a leader who leaves out what a quorum has just prevoted.
- **At first a member refused any leader who left out something that the member had proposed itself.** Random seed 123164 took 1,202 ms: two correct members had lost their disks in turn and been convicted, so
  nobody fetched a candidate that only they held, and they refused every leader. Members still never fetch entries from a convicted member, so such a height needs a round with a leader.
- **A second reader wrote new traitors** for the new rules. One made 5 runs of 100 late where the old code had none, and that is why the table shows one rule as taken out again. Others
  delay the old code and the new by seconds: see [electing leaders at random](leaders.md).

### On fresh seeds

At "Refuse a leader only...", none of 300 fresh seeds was late for any of the seven kinds of traitor, at 2 or 20 bugs a second with blocks spaced. The worst took 880 ms.

### A candidate behind a handover

At 6,500 real hosts the slowest confirmations of `all-at-once` all met a handover, whose blocks have no deadline and each start a gap. One took 1,085 ms on a quiet machine, though we did not keep its record.
"A case does not wait out the gap after a handover's blocks" exempts a candidate from those gaps, and "Space a case after every block again" removes that, since we could show no gain. Worst of each run, in ms:

| | Confirmed: as it is | Exempt | Last host: as it is | Exempt |
|---|---|---|---|---|
| `storm-at-handover` | 534, 547, 642 | 611, 667, 520 | 950, 901, 1,086 | 1,047, 1,212, 1,083 |
| `all-at-once`, with a whole rotation before each of 16 outbreaks | 6,180, 1,126, 1,484 | 1,216, 1,260, 815 | 22,550, 5,636, 4,881 | 5,500, 10,992, 3,509 |

The second row is more than the machine can do: **every run broke a deadline**, and the times follow what the hypervisor stole. Plain `all-at-once` is the test that would tell, and we spoiled it:
both commits were built into one folder, so all six runs were of the same program. The idea is untried there, and is the next thing to try.

## Three smaller things

- **A conviction made two more blocks** (the reconfiguration vote, and the new member's key) in the middle of the outbreak
  that the traitor had attacked. Members now wait 2 s before they vote to replace the traitor.
- **A detector waited its turn** behind 200 hosts that were checking the last block. A host with a detection now raises
  its priority, as a member does, and the API thread is no longer lowered. Both need the right to do so.
- **A storm's senders each made a member derive a link key**, 50 µs, with the true candidate queued behind them. A new member now
  derives the whole roster's in the background: 40 s at a tenth of a core, and some 10 MB (both reasoned). We did not measure its gain alone.
