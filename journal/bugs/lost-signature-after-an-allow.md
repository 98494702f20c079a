# An import drops a lost signature if its bug was allowed before the backup

Ids: tools-281. Fixed.

**Found by** an independent test of the operator's tools, with random commands against a model.

**How it shows.** A bug was revoked and allowed, and the hosts were backed up. The bug was then signed again, and that entry was lost. `cordon import` of a later export exited with 0 and `a later decision about this bug holds instead`, although the `allow` is the earlier of the two. No host blocked the exploit. Commit 35448d4e does the same.

**Cause.** `give_again` hands in a signature after an `allow` only if that `allow` is in the lost end too. The rest of the import takes any `allow` in this log for a decision since the export.

**Fix.** If both logs end with the same `allow`, and this one has no signature for the bug, `give_again` hands in the one that the export has.

**Test.** [`lost_signature_after_an_allow.py`](../../testing/known-bugs/cases/upgrades/lost_signature_after_an_allow.py).
