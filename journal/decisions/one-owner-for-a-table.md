# One owner for a table

The agent alone decides what a server's table says, and gives each edition a serial number. Whoever has several copies takes them in that order, by one rule. A caught-up agent's table replaces the last, and any other may only add unrevoked signatures and change the local override.

## The problem

A table is in a synced file, in a note beside the socket, and in each running server. Different threads write them, to disks that may fail by themselves, so any may be the newest. Four merges made up for not knowing which.

| Merge | Was for | Now |
|---|---|---|
| `Table::after` | A provisional table | The one rule |
| `extend_as` | The note over the saved table, in the agent and in a starting sidecar | Gone |
| `lift_as` | The note over a server's own table, in a sidecar that takes over | Gone |
| Some lines in the agent | A host that has the log, and lacks a build's head | Gone. Only the tolerated faults are carried over, and the table is not provisional |

They could only add up lifts. So a stale note went on lifting a signature that had been allowed again, and a sidecar that took over with no agent missed the note's new signatures.

## The options

| For the order | Verdict |
|---|---|
| A place in the log | Signatures are enforced before they have one, and overrides have none |
| The files' dates | A write that hung is later than its contents |
| A counter | It starts again if the files are lost, while servers keep running |
| **The date in microseconds, or one more than the last edition's** | Chosen. Only losing the files while the clock is set back can fool it, and then only until a sidecar reaches its agent |

We first meant the sidecar to send its table to the agent, and to obey blindly. But a sidecar of 0.3.0 applies the rule itself, a new one may meet an agent of 0.3.0, and the agent must not believe another user's process. So both call the same function.

The number follows the table in its file and on the link, where 0.3.0 ignores it. A copy without one counts as the oldest. Among those, the note is taken to be later than a server's table, and that later than the saved one.

One more function cuts a table down, `without_lifts_of`. It is for a full disk, where the file must be rewritten in the blocks that it has. The result keeps the old serial number, so that the note outranks it.
