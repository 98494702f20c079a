# View changes: what we read, and why the first rounds have no leader

**The problem.** Confirm within 1 s while the leader and the nine after it lie, with 100,000
reports pending and 80 ms between the farthest members.

## What the reading taught

- **PBFT** (Castro and Liskov) sends every prepared request since the last checkpoint in its view
  change, so the cost grows with the backlog, and each bad leader costs a doubled timeout.
- **Tendermint** keeps PBFT's three phases and makes the view change an ordinary round. Safety
  rests on locks alone. It does not matter who proposes, or when a member gives up on a round.
- **Aardvark and Prime**: a slow leader is worse than a dead one, and client traffic must never
  share a queue with votes.
- **Bug trackers** were more useful than papers. The *hidden lock* (Malachite issue 956,
  Tendermint issue 1047, neo-modules issue 792, Polygon's pbft-consensus pull request 82): a
  traitor completes a prevote quorum at one member, which locks in secret and then refuses every
  later proposal. The other recurring bugs: votes that are never resent, members drifting into
  different rounds on private timers, and a restart in the middle of a view change.

From early prototypes (simulated, median ms to a certificate, ten bad leaders in a row): classic
PBFT 1,150-1,334, Simplex 662-1,487, Malachite as it comes 2,245-2,976, and Malachite's driver
with a leaderless first round 43-64. Nothing that waits for leaders keeps the promise.

## What we chose

Malachite's driver decides every vote and lock. We supply only what safety does not depend on.

| Question | Choice | What we turned down |
|---|---|---|
| What does round 0 propose? | All that this member has replayed | One candidate at a time: 20 bugs would take 20 heights |
| And after a split? | The union of what earlier rounds named | A leader at once, as the prototype did: ten bad ones cost ten rounds. "All I know now": a steady stream of bugs keeps members apart for ever |
| Who guarantees an end? | A leader, from round 3. At first they took turns; now [they are drawn](leaders.md) | No leaders at all: a leaderless rule can always be split by a well-timed traitor |
| How do members stay in step? | A member seen at a later step counts as past the earlier ones | Forwarding round certificates: more messages to lose, and more to store |
| What is a view-change message? | There is none. A ballot is a member's last four votes, resent with back-off | Anything that mentions pending reports |
| Hidden locks? | A member that locks in a contested height sends its polka | Sending it always: 930 more full packets in every quiet outbreak |

With the union rule a traitor must spend one true, fresh bug to split one round, because only
entries that members have replayed count.

## What it does not solve

No deterministic protocol finishes in fewer than f+1 rounds against a perfect adversary, and ours
is no exception. Once a round has split, traitors can complete a polka in private and show it to
some members just before they prevote, and so spoil each leaderless round. With true bugs to spend they
need no timing at all. Then the first correct leader ends the height. We left that for later, and it
turned out to mean 21 s: see [leaders by lot](leaders.md).
