# Lost disks: what "recovered" means

A committee member that has lost its disk counts as faulty until 2f+1 members hold every block on which it forgot a binding vote.
Before a restarted member votes, it asks the committee how far the log has got (a recovery query), and the answers must come from members that were all running at the same time.
A model checker showed that the simpler definitions of recovery in our first design let the log fork, even with no traitor.

**The problem.** Safety must hold while the traitors, together with the members that have not yet recovered from a lost disk,
number f or fewer. A member that has recovered must stop counting towards f. So disks may be lost without limit,
one after another. Our first safety argument considered one loss at a time, and assumed that every member that
answers a recovery query still has its own disk. When we wrote the argument out for successive losses, it broke in four places.

**Definitions tried**, on the Spin model `testing/models/disks.pml` (4 members, 2 rounds). Both of the first design's rules
allow a fork with no traitor at all, and with never more than one member unrecovered:

| A member has recovered when | Spin | How it forks |
|---|---|---|
| its recovery query is over | fork | The member forgot a precommit, and casts another |
| 2f+1 say that they have not voted (first design) | fork | Those members had prevoted, and each forgot in its turn. A forgotten prevote is harmless as a vote, but it was also the evidence that the height had begun |
| it installs the next block (first design) | fork | The member votes twice and installs the block. The next member to lose its disk sends its recovery query to those who lack the block, and votes twice too |
| **2f+1 hold every block on which it forgot a binding vote** | **holds, 24,293,776 states** | |

The last definition is a fact about the fleet that a member cannot always know. That is acceptable, because a member
never waits for that fact before it votes. The `lost` flag in a member's status follows the definition as closely as the answers allow, and
[the safety argument](../../docs/safety.md) says where the flag can clear early.

**Two holes in the code.**

1. A wiped member starts at epoch 0, where it usually has no seat. The first committee, long retired
   and perhaps all liars, could tell it that no vote was under way. The member then read the log on to its real seat and voted
   with no recovery query, and on that path its high-water mark was never checked. A new query at every
   handover would stall each new committee for two round trips and more. So the rule depends on the age of the voting key. A key that was made
   since the process started cannot have forgotten a vote. An older key needs a recovery query of the committee in which it sits.
2. A recovery query gathered answers for as long as it took, so it could hear from each member just when that
   member was itself without its disk. Spin needs 12 states to show this. Two answers from one run (one process lifetime) of each
   member are not enough either (11,282 states): the members' runs must overlap in time. The query now requires that, which costs a
   member one more query at each start, 100 to 200 ms and a round trip (reasoned). With that rule, in
   `testing/scenarios/disks/` at 100 hosts on a busy machine, the slowest returning host caught up in 366 ms with f
   members wiped, and in 614 ms with all of them wiped.

**Recovery queries cost too much.** We made three later changes:

- Every host asked every member, so a fleet that restarts would cost each member 40,000 key derivations. An ordinary host
  now asks two to four members. Each of those gathers 2f+1 sealed height attestations into one freshness certificate, for 256 hosts at once (`testing/scenarios/fleet-restart.toml`).
  If the host simply believed the few members that it asked, f traitors and one stale member could tell it that it was ready. At first a member
  attested its height as soon as it was *ready*. Writing `testing/models/freshness.pml` showed that this is too early: Spin refutes an attestation that comes before the
  member's own recovery query in 306 states, and a retired committee can make a host ready without such a query.
- A member's second query waited for a timer, which made seed 663824 late. The second query is now sent as soon as a quorum has answered the first.
- A single member that had lost its disk asked the whole fleet, and waited three seconds for any dead host. A member now does that
  only when it has evidence of more than f losses.

**Evidence was gradually lost** when hosts copied only the evidence of signatures in force ([the audit](independent-audit.md#what-its-runs-found)). Now they copy the candidate (the input and its reports) of every
signature that the log has ever held, and check it against the seats and keys of its time. A retired build's module
is fetched for that check alone. The price is that no evidence is ever dropped.

**Options not taken** (reasoned, not built).

- *Never vote at a height that was under way when the member started.* Nobody would ever vote twice, and a member
  that is broken into later could not make use of an earlier double vote. But a power cut of the whole committee in the
  middle of a block would stop the log for good.
- *Count a member that restarted as "may have prevoted" until the next block.* The `lost` flag would be
  exact, but every host restarts now and then, and a quiet fleet would show losses for hours.
- *Recover the round and the lock from peers,* as a view change does. The committee would have to leave its
  idle round 0 at every restart, and votes would have to say who has restarted since.

**Found and left.** A member refuses to unlock for a polka of the same round as its lock, and that is what makes a forgotten prevote safe.
Tendermint's published rule forks with one forgotten prevote (3,218 states), and holds without it. The price is that f traitors
and one forgotten prevote can lock correct members on two different batches, and then withhold the votes that would
finish the height. Neither side can tell that situation from one with a certificate that it has not seen, so the log pauses.

**The tool.** We use Spin, because Debian ships it. It has no symmetry reduction, and the first `disks` model
took 18.9 million states for one round. With each member as one number in a sorted array, and voters
forgotten once they make a quorum, it takes 58,934. The quick searches took 29 s on two cores of a busy
machine, and all of them 3 minutes.
