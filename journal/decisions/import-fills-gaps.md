# An import fills in only what is undecided

`cordon import` copies each decision of an export on which the fleet has none. It replaces no decision, and prints the command that would. It exits with 1 until the fleet agrees with the export.

## The problem

Release 0.3.0 merged any number of exports in any order, by [receipts and notes](receipts-for-imports.md) in the log that said which decision was the later. Of 75 bugs that were found in the tools after commit 485952e9, 47 mention imports. Two were still open: [tools-470](../bugs/first-export-has-no-decision.md) and [tools-422](../bugs/import-pins-a-new-signature.md). In both, every command exited with 0 and the fleet did the wrong thing. The merge could only be as right as its guess of the order, and nothing checked the result.

## Options

| Option | Verdict |
|---|---|
| A receipt for signatures too | It mends tools-470 alone, and costs each import another approval |
| Carry an `allow` as a bar and an `allow`, and keep no notes | Not built. With two operators, the run after the first approval would take its own bar for a conflict |
| Sign an export's bug again if this fleet has allowed it | Not built. A repeated import would silently undo a `revoke` and `allow` |
| Let a signature with no operator's decision yield silently | Not built. After a second enrolment that renames it, a bug that was allowed and signed looks just like that |
| **Fill, then compare the two states, and list every difference** | Chosen |

The comparison is separate from the filling, and reads only the two final states. So a mistake in the filling shows as a conflict, and not as a success.

## The rules

- A signature that a detector got signed is no decision. An export's revocation, or its observers for that entry, replace it. Once its observers have been named, even as nobody, it is a decision. A tester found that the first version revoked such an entry, and exited with 0.
- An export's `observe off` is copied too, so that an earlier export meets a decision.
- One kind of note stays: that an entry of the export was revoked and allowed. An allowed bug has no standing of its own, so an earlier export would otherwise fill it in.
- No ordinary command signs or revokes an allowed bug, since that needs the export's exploit. `import --take N` does.
- A signature that the export observes as new waits while the two logs disagree about new signatures. It could otherwise only be observed by name, and `observe off --new` would miss it.
- Keys, tokens and hosts that a lost end had shut out are still shut out again unasked, if nothing has been said of them since. No printed command could give a host's lost keys. Any other change to a host is named.

## What it gained and cost

It removes `lost_end.rs`, `receipts.rs` and `namesakes.rs`, and the notes for lost updates. The operator's crate is 630 lines shorter, with 1,216 removed and 585 added, where the review had guessed 1,100. That guess included all of `lost_changes.rs` and `notes.rs`, and no code for the conflicts.
A restore after a lost end of the log now takes the operator's commands, where it was automatic. A fleet that keeps a decision of its own gets exit status 1 from that export for good.
Logs keep 0.3.0's receipts, which no host acts on. [The samples](../../testing/samples/README.md) have them.

## What failed

The first version listed a bug twice if it had unlinked entries on two builds, and the second command was refused. It also named the observers of a bug that this fleet had allowed and signed again. The cases found both.
One run of that version's `restores_against_a_model.py` blocked twin entries that it should have observed as new, after a restore, a second enrolment and an `allow`. **The cause was not found.** Seven runs of the final version passed, six of them with that seed. The model now prints the log when it disagrees.
