# Leaders by lot

*The lottery has since been removed. Protection [no longer waits for agreement](confirm-first.md), which is the first option below.*

**The problem.** [A reviewer](review.md#quicker-rounds-from-a-traitors-side) held a height for 21 s with ten traitors and no fine timing. They name a fresh, true bug in
every round, and show their prevotes to a few members. Any rule that counts prevotes has a threshold, and ten votes shown to some put members on both sides of it.
So only a correct leader ends the height, and leaders took turns: with traitors in the next ten seats, that was round 23. We had written this down as needing
"a perfect adversary". It needs two bugs a round.

    cargo run --profile sim -p cordon-sim -- straddle

All figures are in virtual time, with 31 seats and 80 ms between the farthest. Late means over 1 s.

## The options

No rule without chance helps, since agreement can always be made to take f+1 rounds. Nor does a public random order: the scenarios corrupt whoever is next.

| Option | Verdict |
|---|---|
| Enforce a signature once 2f+1 have sealed it, and order it later | Not built. Traitors could not delay it at all, but hosts would block by entries that have no place in the log yet |
| A threshold coin | Not built: it needs a joint key for each term, made while ten members lie |
| The lowest hash of a seal leads | No: the maker of an Ed25519 seal can try nonces |
| **The lowest ticket of a verifiable random function leads** | Chosen. It uses the term keys, so the log's format stays |

A member sends its ticket for the next round with its votes. Six catches a run, on the seeds that we tuned on:

| | Late | Median, ms | Worst | The lab's traitors, worst of 24 seeds |
|---|---|---|---|---|
| Turns, from round 3 | 113 of 120 | 22,285 | 26,864 | 881 |
| Lots from round 3; the leader proposes the union | 286 of 600 | 969 | 8,757 | not run |
| **... and new cases too** | 101 of 600 | 568 | 13,100 | 882 |
| ... from round 2 | 84 of 600 | 483 | 6,602 | **1,815** |
| ... from round 1 | 72 of 600 | 432 | 7,207 | **2,450** |

Earlier lots help a little against this attack, and hand a third of the rounds to traitors whom the union beats every time. The rows differ by a constant and one line, so the
losers have no commit. The 13 s was ten lost lots in a row. From round 9 every other round still goes by turn, so that an end does not rest on luck or on the library.

## What we got wrong

- **A quarter of the correct winners failed.** Traitors can show some members every prevote, so that they leave a round early while the next leader waits it out. Those gave up on it
  just before it spoke. We first blamed its being marked tardy, and mended that for no gain. Now the wait for a leader starts when the last round would have ended: 2 of 274, both cut off by the run's end.
- **The tickets dealt the seeds anew, and a test that allows 900 ms took 946.** The trace showed members who knew a round's polka waiting 130 ms for slow traitors' precommits. They now leave once a
  quorum has precommitted. Of 200 fresh seeds the worst went from 980 ms to 884, but about one seed in some hundreds is still over 900.
- **We removed the rule against a leader who leaves a case out**, as no test needed it any more. Then 4 of 600 fresh seeds were late under `censor`, against none with it. It is back, and those four are in its test.

A second reader attacked the first version, and found no fork, no forgery and five ways to cost time. Late catches, one to a run, on other seeds after the fix:

| Attack | Before | Fix | After |
|---|---|---|---|
| None of these | 21 of 300 | | 27 of 300 |
| Steer the log's last hash, on which tickets were drawn, by choosing 2 bugs of 32 | 56 of 96 | Draw on the hash at which the committee was seated, and the height | No such choice is left |
| Show ever lower tickets for the next round, each restarting the wait for a proof | 72 of 300 | Restart it once, in the leader's own round | 12 of 300 |
| Give each correct leader 200 bugs that nobody else has | 17 of 48 | It adds 32 at most | 9 of 96 |
| Make a quorum prevote what the leader cannot fetch in time, so that it looks a censor | 50 of 129 correct leaders failed | It asks every source, and waits | 0 of 48 |
| Accept a seat with a correct member's key, and replay its tickets (reasoned) | | Tickets are drawn on the seat too | |

## What is left

**The deadline is still broken one time in eight.** On fresh seeds, 150 of 1,200 catches were late: median 513 ms, 99th percentile 1,854, worst 4,359. With blocks spaced it is the same.
A third of the lots go to traitors, and each costs some 400 ms. They paid about eleven true bugs for each catch.

They can do better. With 40 more bugs for each leader, which crowd out the new case, one in six was late. And they know their own tickets in advance, so they can spend a bug a height to reach one
where those are low; the last to accept a seat can try keys for such a height too (both reasoned). Only a threshold coin would take that from them.

The lab's seven kinds of traitor were late in none of 300 fresh seeds each, at 2 or 20 bugs a second with blocks spaced. The worst took 923 ms.
But those scenarios are easier than they were: `next-leaders` are the seats whose turn comes first, and now lead an early round only when they win it.
