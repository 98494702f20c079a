# A short manual

The manual gives the usual steps, the limits that change what a user does, and the main line of each proof. Formats that only a contributor needs sit beside their code, and rare cases and timings sit in this journal.
That took `docs/` from 53,800 words to about 30,000, and the changelog from 6,300 to about 1,500, by `wc -w`.

## The problem

Fix after fix had added a sentence to the manual. An operator who wanted to remove a host met the rules for NAT, old evidence and leaving members in one paragraph.
Earlier attempts to shorten it kept every fact and dropped the connecting words, which made it harder to read.

## The options

| Option | Result |
|---|---|
| Say the same in fewer words | Tried earlier. The pages became lists of riddles |
| Delete the detail | Loses limits and formats that still hold, and that the audit's decoders were written from |
| Move all the detail to the journal | The journal is history, so the formats there would go stale |
| **Formats beside the code, and the rest in the journal** | Chosen |

**Most of the words were moved, and not removed.** About 7,300 are now in the references for [the protocol](../../crates/protocol/README.md), [the lab](../../testing/lab/README.md) and [the models](../../testing/models/README.md), which must be kept true.
About 17,000 are in the entries that [the index](README.md#what-the-manual-leaves-out) lists, which repeat some of the manual for context, and 5,000 are in [the changes in detail](../runs/changes-in-detail.md).

The commands of the guides did not change, so the tests that run them check what they did before.
