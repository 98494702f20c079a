# A member forgot a vote that 0.2.0 had noted

Ids: core-131. Fixed.

An independent review of the fix of core-111 found it.

**How it showed.** `keys/last-vote` had a new vote before an old check, as it does after a return to 0.2.0. The member then lost its data, and took part again in the height at which it had precommitted.

**Cause.** 0.2.0 writes over only the start of the file. The stale check made the note count as absent.

**Fix.** The check is removed. A height that is damaged into the next one gives the same bytes as 0.2.0's vote on that block, so that check cannot tell them apart. Believing a false vote costs only time, and forgetting a true one is unsafe. [core-111](unchecked-vote-and-anchors.md) has a later design that can.

**Test.** The case `disks/vote_noted_by_the_last_release.py`.
