# One name for a bug, in both logs

An import that compares two logs first finds which of this fleet's bugs each of their names stands for. It goes by a name that this log knows, then by a replay of the evidence, and then by a link. Every word is weighed and given under that one name.

## The problem

A word went by its bug's first name in its own log. A log forgets first names at a retirement, and two fleets with different builds have none in common. So one bug's words fell under several topics, or under one that the other log lacked. That lost [a later export's decisions](../bugs/later-export-of-a-renamed-bug.md) and [a lost end's](../bugs/lost-enrolment-renames-bugs.md).

A model whose lost ends also enrol and upgrade, and whose new fleets have other builds, failed in 6 runs of 42.

## Options

| Option | Verdict |
|---|---|
| Follow only the links that a second enrolment writes | Not built. They join no two logs, and an allowed bug has none |
| Refuse an export with a word on a name that this log lacks | Not built. It would refuse most lost ends, although their evidence settles the matter |
| **Replay the evidence first** | Chosen. It replaced the separate search for a lost signature's evidence |

With the names alone, the model failed in 6 runs of 60. That showed that they were not the only cause: an export's own entries from before a retirement also outweighed what followed them.

## Costs and limits

The import of a lost end, or of a second export, replays the evidence twice, and gives no lost revocation until it has done so once.
Two bugs that stand differently in the export, and share a name here, are kept apart, so that a word on one lifts nothing of the other.
