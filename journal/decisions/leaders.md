# Electing leaders at random

When the leaderless rounds failed to agree, the committee elected each later round's leader at random, with a verifiable random function (VRF).
Before that the seats led in turn, so ten traitors in consecutive seats could hold up a block for 21 s.
The election cut the median delay under that attack to about half a second, but one detection in eight still missed the 1 s deadline.

The election was removed once protection [no longer waited for consensus](confirm-first.md), which is the first option below. It has since [come back](../bugs/split-rounds.md), for the sake of the log.

**The problem.** [A reviewer](../runs/review.md#quicker-rounds-from-a-traitors-side) held up a height for 21 s with ten traitors and no fine timing. The traitors name a fresh, true bug in
every round, and show their prevotes to only a few members. Any rule that counts prevotes has a threshold, and ten votes that only some members see put members on both sides of it. We call this attack `straddle`.
So only a correct leader ends the height, and leaders took turns: with traitors in the next ten seats, the first correct leader came in round 23. We had written this attack down as needing
"a perfect adversary". In fact it needs only two bugs a round.

    cargo run --profile sim -p cordon-sim -- straddle

All figures are in virtual time, with 31 seats and 80 ms between the farthest. Late means over 1 s.

## The options

No deterministic rule helps, since an adversary can always make consensus take f+1 rounds. Nor does a random order that is public, because the scenarios corrupt whoever leads next.

| Option | Verdict |
|---|---|
| Enforce a signature once 2f+1 have sealed it, and order it later | Not built. Traitors could not delay it at all, but hosts would block by entries that have no place in the log yet |
| A threshold coin | Not built: it needs a joint key for each term, generated while ten members lie |
| The member whose seal has the lowest hash leads | No: the maker of an Ed25519 seal can try many nonces |
| **The member with the lowest output of a verifiable random function leads** | Chosen. It uses the term keys, so the log's format stays |

A member sends its VRF proof for the next round with its votes. These runs have six detections each, on the seeds that we tuned on:

| | Late | Median, ms | Worst | The lab's traitors, worst of 24 seeds |
|---|---|---|---|---|
| Leaders in turn, from round 3 | 113 of 120 | 22,285 | 26,864 | 881 |
| Elections from round 3; the leader proposes the union | 286 of 600 | 969 | 8,757 | not run |
| **... and new candidates too** | 101 of 600 | 568 | 13,100 | 882 |
| ... from round 2 | 84 of 600 | 483 | 6,602 | **1,815** |
| ... from round 1 | 72 of 600 | 432 | 7,207 | **2,450** |

Starting the elections earlier helps a little against this attack, but hands a third of those rounds to traitors whom the union rule beats every time. The rows differ by a constant and one line, so the
losers have no commit. The 13 s came from traitors winning ten elections in a row. From round 9 every other round still goes by turn, so that termination does not rest on luck or on the VRF library.

## What we got wrong

- **A quarter of the correct leaders failed to end their round.** Traitors can show some members every prevote, so that those members leave a round early while the next leader waits it out. They then gave up on the leader
  just before it proposed. We first blamed the leader's being marked as slow, and fixed that for no gain. Now the wait for a leader starts when the last round would have ended. After that 2 of 274 failed, and both were cut off by the end of the run.
- **Adding the VRF proofs changed the run that each seed produces, and a test that allows 900 ms took 946.** The trace showed members who knew a round's polka waiting 130 ms for slow traitors' precommits. They now leave the round once a
  quorum has precommitted. Of 200 fresh seeds the worst went from 980 ms to 884, but about one seed in some hundreds is still over 900.
- **We removed the rule against following a leader who leaves a candidate out**, as no test needed it any more. Then 4 of 600 fresh seeds were late under `censor`, against none with the rule. The rule is back, and those four seeds are in its test.

A second reader attacked the first version, and found no fork, no forgery and five ways to cost time. The table counts late detections, with one detection in each run. The figures after the fix are from other seeds.

| Attack | Before | Fix | After |
|---|---|---|---|
| None of these | 21 of 300 | | 27 of 300 |
| Steer the log's last hash, which was the VRF's input, by choosing 2 bugs of 32 | 56 of 96 | The input is the hash at which the committee was seated, and the height | No such choice is left |
| Show ever lower VRF proofs for the next round, each of which restarts the wait for the proofs of a leader's entries | 72 of 300 | The wait restarts once, in the leader's own round | 12 of 300 |
| Give each correct leader 200 bugs that nobody else has | 17 of 48 | A leader adds 32 at most | 9 of 96 |
| Make a quorum prevote for a candidate that the leader cannot fetch in time, so that the leader seems to censor it | 50 of 129 correct leaders failed | The leader asks every source, and waits | 0 of 48 |
| Accept a seat with a correct member's key, and replay that member's VRF proofs (reasoned) | | The seat is part of the VRF's input too | |

## What is left

**The deadline is still broken one time in eight.** On fresh seeds, 150 of 1,200 detections were late: median 513 ms, 99th percentile 1,854, worst 4,359. With [blocks spaced](spacing.md) the result is the same.
Traitors win a third of the elections, and each of those costs some 400 ms. They spent about eleven true bugs for each detection.

Traitors can do better. With 40 more bugs for each leader, which crowd out the new candidate, one detection in six was late. They also know their own VRF outputs in advance, so they can spend one bug a height to reach a height
where those outputs are low. The last traitor to accept a seat can also try many keys to find such a height (both reasoned). Only a threshold coin would prevent that.

The lab's seven kinds of traitor made no detection late in 300 fresh seeds each, at 2 or 20 bugs a second with blocks spaced. The worst took 923 ms.
But those scenarios are easier than they were: `next-leaders` are the seats whose turn comes first, and those seats now lead an early round only when they win its election.
