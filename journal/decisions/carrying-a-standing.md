# Carrying a bug's standing

An upgrade, a rollback, a second enrolment and an import all carry decisions over by one function. `revoke`, `allow` and `observe --entry` reach a bug's other entries by replaying its evidence.
All of it is done by the operator's commands.

## The problem

Independent tests found nine ways to lose an operator's decision. Each command had its own idea of what a decision is: none read observations, bars were read from a state that forgets them, and a detector's signature counted as an operator's word.

## Options

| Question | Option | Verdict |
|---|---|---|
| A bug with two entries | A new kind of entry that merges two names | One command would be atomic, and would need one approval. But a host of 0.2.0 could not follow that log, so an urgent `revoke` would strand it. Two bugs that share a name on one build could never be parted again |
| | **A command for each entry** | Chosen. The named entry goes first. Running the command again, or approving it, carries on |
| An observed signature in an import | Confirm it, and then observe it | It blocks legitimate requests in between, and with two operators until the approval |
| | Observe all new signatures meanwhile, by a *hold* | Built first, since it needs no new kind of entry. But those hosts [passed every new bug](../bugs/import-suspends-new-signatures.md) until the last approval. It is kept for [fleets that may have hosts of 0.2.0](../bugs/release-cannot-follow-the-log.md) |
| | **Observe the bug by its name first** | Chosen. It takes a new kind of entry, as [a second enrolment](../bugs/revoked-during-a-second-enrolment.md) does. Neither command is urgent, unlike `revoke` |
| The state before a retirement | Keep it in the ledger | Every checkpoint's hash would change |
| | **Keep it in the operator's copy of the log** | Chosen. That copy has every block, and so has an export |
| When an earlier decision has been carried | **Once the log links its entry** | Chosen. Otherwise a later upgrade would bring back what an operator has since ended |

The other rejected options were rejected by reading the code, and were not built.

## Observations

A signature gets the observers that it had, until this fleet's operators speak of it. What counts as that depends on why it had them.

| It had them | They yield to |
|---|---|
| By `observe --entry`, or by being older than `observe --new` | An `observe --entry` here |
| By `observe --new` | That, or a later `--new` here that applied to it |
| By no word at all | Any observation here |

Comparing only who observes, and not why, caused tools-131 and tools-132.

## What we guessed wrong

- **That a bar never has an entry.** A detection of a barred bug is logged, and revoked from the start. The random commands found that `allow` then refused the bar's own number.
- **That a hold is too short to matter.** With two operators it lasts across approvals.
- **That links could go with the moves.** With two operators a command is run again after each approval. The links then said that all was carried before `observe --new` was.
