# A backlog of signatures kept every other entry out of the log

Ids: committee-8. Fixed.

**How it showed.** While traitors kept 600 true bugs waiting, a revocation had not been ordered after 12 s and 58 blocks.

**Cause.** A batch took the 256 lowest entries, and signatures sort first.

**Fix.** `Batch::select` takes the command first. Signatures and the other kinds each have a right to half of the remaining room.

**Test.** `a_backlog_of_signatures_does_not_starve_a_revocation`, in `testing/sim/tests/scripts/backlogs.rs`.

**Cost.** None was seen.

## Lower signatures kept a higher one out

**How it showed.** While two traitors of seven kept 600 true bugs waiting, a signature that sorted after them was not in the log after 3 s. It would have waited for as long as 256 lower ones came for each block.

**Fix.** A member notes the height at which each signature entered its pool. In round 0, and as a leader, it proposes the oldest. Members' ages differ, so the other leaderless rounds all prefer the signatures in
one prevote of round 0, that of the seat which leads soonest (`committee/src/precedence.rs`). At two heights in three that seat is correct, and traitors cannot displace its signatures with their own.
A leader whose batch is full may now leave out any signature, where before it could leave out only higher ones. No voting rule or format changes, and nothing changes while the signatures fit a batch.

Shuffling the order for each height would have been simpler. But a signature's wait would then still grow with the number of bugs that liars know, and not only with those that came before it.

These are the times to the log in the simulator, with 7 seats and 600 bugs kept waiting. The liars' bugs come in a scattered order, and all sort before the genuine one. Each row has four seeds.

| Traitors | Before | After | Blocks in 4 s, before and after |
|---|---|---|---|
| None; an ordinary host has the bugs | 1.1 s once, and otherwise over 3 s | 0.4 to 0.5 s | 23 and 24 |
| Two that are silent | Over 3 s | 0.5 to 0.6 s | 24 and 24 |
| Two that split the rounds | Over 3 s | 0.7 to 1.5 s | 6 and 11 |

**Test.** `testing/sim/src/adversary/starved_signature.rs`, and `crates/protocol/host/tests/host/full_batches.rs` for the rounds after the first.

A second reader tried these, and found no new fault.

- 1,500 seeds of the sweep with the batch limit lowered to between 2 and 4 entries, and 4 to 10 seats. None failed. With 7 seats and a limit of 2, 41% of blocks needed more than one round, against 29% before.
- Traitors who prevote their newest bugs, to all members or to half of them. The signature was in the log within 1.3 s. With traitors who split the rounds, a command took under 0.5 s.
- A power cut of all the correct members, which makes them forget the ages. The signature took 2.1 s. With f traitors and one more member restarting twice a second, it took up to 11 s.
- 16 real hosts with three bursts of 800 bugs, one during a partition and one followed by two members' crashes. All the running hosts ended with the same 2,400 entries. The machine was too busy to judge times.

**Cost.** A signature that sorts first no longer overtakes a backlog. A full block takes more rounds, since members differ on what is oldest: with 13 seats and a burst of thousands of bugs, 0.4 more on average,
and the backlog took 1.02 s to clear instead of 0.96 s. If traitors split the rounds and their bugs come in ascending order, the log makes a sixth to a third fewer blocks.

**What that left.** A signature waited for those that came before it, and for the heights at which a traitor leads first. With 7 seats and traitors who split the rounds it took up to 1.5 s behind 600, and 2.5 s behind 2,000, so promise D17 is still broken.
With 31 seats it took up to 2.4 s behind 600. Ages count only in the pool. While liars keep that full, at 4,096, a new candidate gets `Busy` until it wins a free place, as [the threat model](../../docs/threat-model.md) says.
In one of two such runs it was enforced after 8.3 s, and in the log after 13.4 s. That is not new: before this fix, one of three runs took 4.7 s to enforce it.
Members cannot tell a liar's true bug from any other, so no order is prompt for every signature. That would take larger blocks, and a fix for [split rounds](split-rounds.md).

## Long backlogs and full pools

Once [traitors could no longer split every round](split-rounds.md), a signature behind 3,000 others seemed to be in time. That was luck: twelve blocks take about a second, and after unrelated changes the test failed.
The cause was that the pool did not know who had filled it. Now it does (`committee/src/pool/senders.rs`), and uses that twice.

- A signature counts as one block younger for each that its sender already had waiting, up to 32.
- A full pool has a reserve of half its size, for senders that have nothing waiting. By itself that gets an outbreak enforced within 1 s, where it had taken up to 8 s.

These are virtual times to the log, with 7 seats and two traitors who split rounds.

| Behind | With the reserve alone | With both |
|---|---|---|
| 3,000, at three moments of detection | 1.24 s at the first that was late | 0.26 to 0.49 s |
| A full pool, in one run that is too slow for CI | Over 2 s | 0.58 s |

**Test.** `testing/sim/src/adversary/full_pool.rs` and `starved_signature.rs`.

**Cost.** Later signatures of other hosts can overtake those of a host with many, for 32 blocks at most. Nothing changes while all fit one block.

**No design can do the same against any number of liars.** Say that n hosts each submit a different true bug at one moment, and that the log takes at most c signatures a second. Some bug then waits n/c seconds. Now let the host of that bug be correct and
the others lie. Every member sees exactly the same, so the genuine bug waits as long.

**The bound** is a signature's turn: one block for each 256 that rank before it, and the block under way, apart from heights at which a traitor has precedence. A flooding liar that sends the genuine bug first gives it that liar's rank. `full_pool.rs` checks the bound for that case.
