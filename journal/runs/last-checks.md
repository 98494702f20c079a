# The last long checks

These are the checks that take too long for CI. [The promises](../../docs/promises.md) have the audit's results.
The last change to the product is in 9fe8e970. It differs from cfe21155 by one line in the sandbox, and one condition in `cordon upgrade`.

## Models, seeds, planted bugs and fuzzers

None of these found a bug. They shared a busy machine, so the runs of the simulator and of the fuzzers were far shorter than [the earlier ones](../decisions/simulator.md#the-long-run), and show less.

**The models.** `testing/models/check.sh` ran in full at 538dfd1a, in 21 minutes of CPU. All 80 searches reached the expected verdict, with the numbers of states that [the safety argument](../../docs/safety.md) gives.

**Fresh seeds.** The simulator has twelve ranges of seeds, which begin at 0, 1 billion, and so on to 11 billion. A slice is the first 200 seeds with 4 seats, 20 with 7 and 2 with 31, from one offset into every range.
The offsets are 1,000 apart, and each run was stopped part of the way through its last slices. None of the 81,900 runs failed.

| Commit | Offsets | 4 seats | 7 seats | 31 seats |
|---|---|---|---|---|
| 538dfd1a | 500,000,000 to 500,002,000 | 5,000 | 720 | 72 |
| 185d7314 | 510,000,000 to 510,003,000 | 7,200 | 960 | 94 |
| 3f47f2c5 | 520,000,000 to 520,002,000 | 3,600 | 480 | 58 |
| cfe21155 | 600,000,000 to 600,024,000 | 57,200 | 5,920 | 596 |

**Planted bugs.** All 51 were found: 40 by random seeds, and 11 by a scripted test. They ran at cfe21155, and the seeds and tests that found them pass without the bugs.
`scripts/plant-bugs` itself was not run. Its patches, seeds and tests were, with incremental builds, and with the likeliest test first. So random seeds might also find some of the 11.

There were 57 by a7b3c172. An earlier run had found 41, and the other 16 were found at that commit: `phase-not-sealed` by 3 of the first 250 seeds, and 15 by scripted tests.
To save time, the 16 patches were copied by hand into one build, each behind a switch, and the likeliest tests ran first. The same seeds and tests pass with every switch off.
`scripts/plant-bugs` ran only for `leader-refused-for-one-prevote` and `censoring-leader-followed`, and was stopped once about 4,000 seeds had missed each. The host's `leaders.rs` finds both.

**The fuzzers.** Each of the 12 targets ran for three minutes at cfe21155. There was no panic, hang or excessive allocation in 42 million inputs.
The two deepest had few: 32,079 for `host`, and 126,643 for `store`.

**The review's reproductions** are in [an entry of their own](first-reproductions.md#the-reproductions-that-are-patches).

## The lab

Eight of the 74 scenarios ran once each at 9fe8e970, with 2,000 hosts on 32 idle cores. Safety held in all of them. The times are the worst, in ms.

| Scenario | Confirmed | Last host | Result |
|---|---|---|---|
| `bench` | 66 | 157 | Held |
| `power-cut-before-ordering` | 60 | 164 | Held |
| `traitors/mixed` | 345 | 478 | Held |
| `traitors/fork` | 60 | 202 | Held |
| `handover` | 472 | 1,286 | Held |
| `partitions` | 61 | 155 | Held |
| `disks/committee-wiped` | 1,222 | 1,756 | [Late](../bugs/late-after-committee-is-wiped.md) |
| `thirty-bugs` | 1,192 | 1,798 | [Late](../bugs/overload-does-not-end.md) |

## A fresh clone

`scripts/check` passed from a fresh clone of cfe21155, in 25 minutes beside the checks above. `scripts/demo` passed in that clone at b1c092b3. The machine already had the Debian packages, and could not reach the database of advisories.

## Two labs on one address

`junk_and_bad_relays_neither_stop_the_truth_nor_pass_for_it` failed once because a host's port was in use, while two whole suites ran on one machine.
A lab takes its loopback address from 16 bits of a hash of its folder, so we think that two fleets drew the same one. We did not see the other holder. It is not fixed.

## The protocol, after `beats` was modelled

The model showed that a host with a later certificate took an earlier beat as reached, although it lacked the block that the certificate left out. It could so be ready without a signature, as in 0.3.0. 29db3ab0 has the fix, which is the rule that freshness certificates already had.
At that commit, 3,000 seeds from each of 0, 9000000000 and 21000000000 passed with four seats.

All 66 planted bugs apply at 5d36cc2a, and **only five were tried.** The first 250 seeds found `vote-before-sync`, `no-recovery-query` and `ready-without-certificate`.
`beat-forgets-certificate` and `pulse-reached-without-blocks` were planted together, and each of the two tests in the host's `beats.rs` failed. No seeds were run for those.
A sixth, `unchecked-freshness-certificate`, had outlasted about 4,000 seeds when we stopped, before the scripted tests.
