# Receipts for imports

**Superseded by [an import that fills in only what is undecided](import-fills-gaps.md).** The code is in commit d7b9108c.

A fleet notes in its log which of an export's decisions it has weighed. An import carries only those that are news.

## The problem

An import compared two states, and could not tell which was older. So it went wrong whenever a fleet had seen that log before: [an earlier export after a later one](../bugs/earlier-export-observes-again.md), [a later one after an earlier](../bugs/later-export-loses-to-an-earlier.md), [a predecessor's export](../bugs/first-fleet-revokes-again.md), and [the same export again](../bugs/repeated-import-undoes-decisions.md).

## Options

| Option | Verdict |
|---|---|
| Write a word for each observation that has ended | It mends only the first, and those words would pass for this fleet's operators' |
| Treat every foreign export as a lost end that began at entry 0 | Its notes come first, so a new fleet would need three approvals before it had a signature |
| One note for the whole export | A hash does not show that one export is a part of another |
| **A note for each of the export's words, once the import has left nothing out** | Chosen. A later export has every word of an earlier one |

Only the last was built. The notes are links under hashed numbers, which 0.2.0 reads too.

## The rule

A *word* is a `revoke`, an `allow` or an `observe` of any kind.

| The export's words on a service | The import |
|---|---|
| None has a receipt | Carries every standing, unless this fleet's operators have spoken of it |
| Some have | Also gives the later words again, in place of what the earlier import gave |
| All have | Brings only the bugs that this log lacks |
| All have, by way of another fleet's export | The same, and no revocation |

## Costs and limits

An import of a service with any word takes one more entry, and so one more approval. An import that exits with 1 for a service leaves no receipt, so that it can be completed, unless it only [lacks some bugs](../bugs/exports-with-a-fixed-bug.md). Nor did an import by 0.2.0.
An export with no word leaves none either. A later one's `revoke` and `allow` of a bug then leave its signature in force, as the next detection would.
