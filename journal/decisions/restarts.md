# What a restart costs a handover, and what a restarted host believes

A restarted host that is about to join the committee asks its future fellow members how far the log has got before the handover, so that it can vote as soon as it is seated.
A member that has voted to hand over to a new committee no longer tells restarted hosts that its log is current, because the new committee may already have added blocks.
A restarted host also verifies the log on its own disk, by checking the seals on each handover and on the last block, so that an intruder cannot plant a signature there.

## A nominee that has restarted

**The problem.** One simulated run in a million (seed 19382, 31 seats) confirmed in 1,009 ms. A handover seated members
that had restarted since making their keys. Each had to send a [recovery query](lost-disks.md) to the new committee, which took two round
trips, and then waited 460 ms for the blocks of a traitor that claimed a longer log. Meanwhile those members answered the candidate with "busy".

One seed says little about how bad the worst runs are, so we scripted the situation: ten traitors in each committee, one of whom picks the moment of
the handover, 1 to 21 correct nominees restarted, and a detection within 300 ms.

    cargo run --profile sim -p cordon-sim -- handover --first 100000 --seeds 5000

| Time to confirm, ms; 5,000 seeds that we had not tuned on | Median | 99th percentile | Worst |
|---|---|---|---|
| Nobody restarted | 89 | 204 | 332 |
| Nominees restarted, before | 171 | 668 | 936 |
| **They send the recovery query early, and wait for no claim** | 115 | 335 | 618 |

**The choice.** A recovery query needs only answers from the right hosts, given after the asker started. The nominees are known one block
before they take their seats, so a restarted nominee queries them at once. Also, a host that is ready has had height attestations from a quorum, so it no longer waits for
claims of a longer log, which defend only against more than f faults. At first, if the host had lost the draw along with its unsynced writes, the early query waited up to 0.6 s for the timer of the host's last question.
The slowest seed showed that (99th percentile 423 against 344, on other seeds).

Of the 618 ms, 450 come from two lying aggregators that tell the detector to wait. The rest is the extra round that [abstaining costs](#abstaining-costs-a-round).

**Options not taken** (reasoned, not built).

- *Write a mark beside the key before the key's first vote.* Keys and data can be rolled back together.
- *Accept the old committee's freshness certificate.* That committee may be long retired, and `testing/models/handover.pml` refutes this option.
- *Do not abstain in a new term if the old committee was idle.* This would save such a detection one round, but it trusts that same committee.

## A replaced committee could tell a host that it was ready

To see whether the simulator would notice a mistake in the early query, we planted one: a member sent no recovery query at all for a new seat. The simulator did not notice, and
asking what would make it notice led us to a real bug. A handover is certified once a quorum has precommitted it, and the members of that quorum need not have heard so.
If they were cut off at that moment, they still attested that their log was current while the new committee saved further blocks. A host that restarted among them became ready,
and allowed requests that the fleet had blocked. That takes only one traitor or an unlucky loss of votes, so it is within f faults. No vote was at risk.

| Who was ready too early | Now |
|---|---|
| An ordinary host, by a freshness certificate | A member gives no height attestation once it has precommitted a block that fills the last seat |
| A member of the old committee, by its recovery query | It votes, but answers no client until its recovery query rules the handover out, or it has a freshness certificate |

It would be simpler to give no attestation while *any* block is under way. But under load a block is always under way, and nominees must become ready in order to accept their seats (reasoned).

Over three million seeds had missed the bug, so the simulator now has a kind of fault for it, `Overtaken`. The bug is still rarely reached: on one commit random seeds found the first row of the table, and on the next
5,000 seeds found neither row. A scripted test finds both. We did not keep the planted mistake that started this, because with at most f faults no freshness certificate can now mislead a nominee.
`crates/protocol/host/tests/host/recovery_query.rs` tests that recovery query against a retired committee that lies.

That fix and the early query each introduced a stall of their own, which [the simulator](simulator.md) found within 560,000 seeds. With those
fixed, 5,000 more seeds of `handover` gave 117, 348 and 534 ms (median, 99th percentile and worst).

### A third way, which the model found

`testing/models/ready.pml` came last, to check the two fixes above. Writing down whom a recovery query counts showed a third way to be ready too early.
A member rules a handover out when a quorum has not voted on the next block, and it counted itself in that quorum however it had voted. So a member
that had precommitted the handover, and restarted with its disk intact, became ready on the answers of f members that had missed the votes and of f traitors.
It allowed requests that the next committee had blocked. No vote was at risk, since it had forgotten nothing.

Spin refutes the old rule in 82 states, and a test in `crates/protocol/host/tests/host/recovery_query.rs` showed the same bug in the code. No random seed had found it. The member now
counts itself only if its disk has no precommit beyond its log. A prevote does not count against it: no certificate holds one, and a block that only abstentions began may never end.

## Abstaining costs a round

With ten dead leaders, the time to agree had risen from 16 to 48 ms. That benchmark restarts ten members before each outbreak but the first, and the
quorum needs them all. A restarted member abstains, which means that it [prevotes nil](../../docs/safety.md#4-beyond-f), in round 0 of its next block.
To be sure of the cause we switched that off: 200 hosts, a busy machine, two runs of four such outbreaks each.

| | Rounds | Time to confirm, ms |
|---|---|---|
| It abstains | 2 | 49 to 73 |
| It does not | 1 | 22 to 32 |

Abstaining stays. Without it, f traitors and one forgotten prevote can stop the log for good, and a member cannot tell whether it has forgotten one.

## The log on its own disk

**The problem.** Checking every certificate at each start [made 40,000 hosts late](../runs/hundred-outbreaks.md), so for a while a host checked none.
Then whoever had held its `disk.key` could plant a signature that no committee had certified.

A block's certificate seals the hash of the whole log before it. So a host has to verify only the succession of committees, and the last block.
CPU from `exec` to "started", for a log of 319 blocks with 55 whole rotations of 31 seats: medians of 60 hosts, twice, on a busy machine.

| What is checked | ms |
|---|---|
| Nothing | 15, 15 |
| Each handover's 2f+1 seals, and the last block's ("Prove the log at a restart...") | 36, 35 |
| **f+1 of each handover's, and all of the last block's** ("Check f+1 seals...") | 27, 26 |

That is 0.2 ms for each handover, and it still grows: a year of daily rotations would cost 75 ms (reasoned).

**Why the recovery query cannot verify the log at no extra cost.** Its answers carry heights, and a hash could be added. But the host learns whose answers to believe from
the very log that is in question: an intruder can write draws into it until the intruder's own hosts sit, with its own keys. Also, the guard enforces signatures before the recovery query ends.

**A forged log stops the agent,** with a message. An accident cannot produce one, since records are authenticated. So a forged log means a break-in,
and the votes on that disk cannot be believed either. An intruder can still corrupt the certificate of a block in the middle of a term. The entries are then still true,
but peers refuse that page of blocks and ask another host.
