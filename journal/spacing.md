# A stream of true bugs: spacing the blocks

**The problem.** Every host pays for each block, however few entries it has. With 208 hosts to a core the
fleet takes two or three blocks a second, and the committee can make ten. Twenty bugs at once made a
handful of blocks, and their gossip took the cores from the detectors and witnesses of the bugs still to come.
In `split-committee` at 40,000 hosts, 15 of 120 outbreaks were late, the worst by ten seconds.

On a real fleet a block takes some 20 ms and this does not arise. But any fleet has some rate that is too
much, and traitors with a stock of true bugs choose the rate.

| Option | Verdict |
|---|---|
| Make a block cheaper | Done ([the flood](flood.md)). 3 of 120 were still late |
| Check only the newest of several certificates | No: every host checks every certificate |
| A fixed least time between blocks | A lone catch just after a handover would wait for nothing |
| **A budget: the first block goes at once, and later ones wait** | Chosen. What arrives meanwhile shares a block |

The gap is 2.5 times what `push_time_ms` exceeds 20 ms by, so it is nothing unless an operator says that the
fleet is slow, and it is at most 450 ms, which leaves room for a view change within the second.

It moves time from delivery to confirmation. A minute of two bugs a second, one run each, median and worst in ms:

| | Confirmed | Last healthy host |
|---|---|---|
| Not spaced | 115, 686 | 568, 1,036 |
| Spaced | 331, 503 | 614, 783 |

The median is worse, and the worst case, which is our number, is better.

**The second block.** At first two blocks could go together. A burst of twenty then took three: one for the
quickest case, one for the small inputs, and one, a whole gap later, for the large. Now the second waits half
a gap, and takes all the rest. In `split-committee` the last host went from 1,493 and 3,237 to 1,073 and
1,517, but the three slowest machines were replaced between those runs, so that is not all the change's doing.

## A slow height, and then a gap

In the seventh run of `all-at-once` one outbreak took 1,064 ms to confirm. Most members had its case by 100 ms, and none voted on it until 684. A height for two new members' keys had
just begun, and took three rounds, which a new case cannot join. Then the case waited half a gap more. We had meant 450 ms to be all that a case could wait, and had forgotten the
wait for the height. **The simulator had never run with blocks spaced.** It shows the same, in 32 seeds of a 10 s stream under ten traitors:

| Traitors, and true bugs a second | Worst of a run, ms: median, worst | Runs late | Blocks | With the fix | Runs late | Blocks |
|---|---|---|---|---|---|---|
| `partial`, 2 | 971, 1,008 | 2 | 19.5 | 864, **1,086** | 1 | 22.3 |
| `partial`, 20 | 786, 844 | 0 | 22.8 | 658, 691 | 0 | 22.9 |
| `slow`, 2 | 600, 870 | 0 | 23.2 | 608, 856 | 0 | 23.2 |
| `slow`, 20 | 884, 1,224 | 6 | 21.5 | 809, 988 | 0 | 22.2 |
| Five other kinds, at both rates | 532 to 653, 779 | 0 | 23 to 24 | 524 to 656, 741 | 0 | 23 to 24 |

Now a case's wait counts from when it was admitted. A stream stays spaced, since such a case arrived after the last height began. Full blocks do not: 1,500 bugs at once
make six in 0.9 s, where they took 2.2.

On real processes it costs nothing that we can see. `split-committee` with 6,500 hosts on 32 cores, three runs of each in turn, none late:

| | Worst to confirm, ms | Worst last host | Blocks |
|---|---|---|---|
| Before | 784, 548, 508 | 1,012, 872, 786 | 111, 126, 114 |
| After | 537, 563, 512 | 821, 868, 795 | 111, 119, 116 |

**It makes late confirmations rarer, and does not end them.** A second reader ran `slow` at 20 a second on 200 seeds: 34 were late before (1,302 ms at worst), **7 are now** (1,141),
and none is without spacing (994). So the eight seeds of the test guard the fix, and do not show that the deadline holds. A whole gap and then a height of several rounds is more than a second.
A shorter gap would load the fleet with more blocks, and we have not measured that trade at 40,000 hosts. None of this applies at the default `push_time_ms`, which has no gap.

## Three smaller things

- **A conviction made two more blocks** (the motion, and the new member's key) in the middle of the outbreak
  that the traitor had attacked. Members now wait 2 s before they move to replace it.
- **A detector waited its turn** behind 200 hosts that were checking the last block. A host with a catch now raises
  its priority, as a member does, and the API thread is no longer lowered. Both need the right to do so.
- **A storm's senders each cost a member a key**, 50 µs, with the true case queued behind them. A new member now
  derives the whole roster's in the background: 40 s at a tenth of a core, and some 10 MB (both reasoned). We did not measure its gain alone.
