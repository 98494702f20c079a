# View changes: what we read, and why the first rounds have no leader

The committee agrees on each block with Tendermint's rules, as the Malachite library implements them, but its first three rounds have no leader.
In those rounds each member proposes what it has itself replayed, so correct members usually agree without waiting for anyone.
A view change is only a move to the next round and carries no pending work, so a backlog cannot slow it.

**Superseded in part.** These rules still order the log, but protection [no longer waits for them](confirm-first.md), and the later rounds' leaders now follow a public shuffle.

**The problem.** The committee must confirm a signature within 1 s while the leader and the nine leaders after it lie, with 100,000
reports pending and 80 ms between the farthest members.

## What the reading taught

- **PBFT** (Castro and Liskov) sends every prepared request since the last checkpoint in its view
  change, so the cost grows with the backlog, and each bad leader costs a doubled timeout.
- **Tendermint** keeps PBFT's three phases and makes the view change an ordinary round. Safety
  rests on locks alone. It does not matter who proposes, or when a member gives up on a round.
- **Aardvark and Prime** show that a slow leader is worse than a dead one, and that client traffic must never
  share a queue with votes.
- **Bug trackers** were more useful than papers. One recurring bug is the *hidden lock* (Malachite issue 956,
  Tendermint issue 1047, neo-modules issue 792, Polygon's pbft-consensus pull request 82): a
  traitor completes a prevote quorum at one member, which locks in secret and then refuses every
  later proposal. The others are votes that are never resent, members drifting into
  different rounds on private timers, and a restart in the middle of a view change.

Early prototypes gave these median times to a certificate, in simulated ms, with ten bad leaders in a row: classic
PBFT 1,150-1,334, Simplex 662-1,487, unmodified Malachite 2,245-2,976, and Malachite's driver
with a leaderless first round 43-64. No design that waits for leaders keeps the promise.

## What we chose

Malachite's driver decides every vote and lock. We supply only the parts that safety does not depend on: what to propose, and when to leave a round.
A round *splits* when members propose different batches, so that none gets a polka (2f+1 prevotes).

| Question | Choice | What we turned down |
|---|---|---|
| What does a member propose in round 0? | All the candidates that it has replayed | One candidate at a time: 20 bugs would take 20 heights |
| What does it propose after a split? | The union of what earlier rounds proposed | A leader at once, as in the prototype: ten bad leaders cost ten rounds. Everything that the member knows by then: a steady stream of bugs would keep members apart for ever |
| What guarantees that a height ends? | A leader, from round 3. At first the seats took turns, and later leaders were [elected at random](leaders.md) | No leaders at all: a well-timed traitor can always split a leaderless rule |
| How do members stay in step? | A member that is seen at a later step counts as having passed the earlier ones | Forwarding a certificate for each round: more messages to lose, and more to store |
| What is a view-change message? | There is none. A member sends a *ballot*, which is its last four votes, and resends it with back-off | Any message that mentions pending reports |
| How are hidden locks prevented? | A member that locks in a contested height sends its polka to the others | Always sending the polka: 930 more full packets in every uncontested outbreak |

With the union rule a traitor must spend one true, fresh bug to split one round, because only
entries that members have replayed count towards the union.

## What it does not solve

No deterministic protocol finishes in fewer than f+1 rounds against a perfect adversary, and ours
is no exception. Once a round has split, traitors can complete a polka in private and show it to
some members just before those members prevote, and so spoil each leaderless round. With true bugs to spend, they
need no timing at all. Only the first correct leader then ends the height. We left that for later, and the delay
turned out to be 21 s: see [electing leaders at random](leaders.md).
