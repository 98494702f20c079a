# A stranded signature cannot be revoked once its bug has been allowed

Ids: core-301. Open.

**Found by** a review of [the fix for stranded signatures](beyond-f-lost-disks.md). Before that fix, no such signature could be revoked at all.

**How it shows.** Every copy of a confirmed candidate was lost before its block. `cordon revoke` barred the bug, and `cordon allow` of that bar put the signature back in force. A second `revoke` waited 71 s, and was refused with "that build is not enrolled, or the log has that bug already". Every host went on blocking. By the code, the first `revoke` fails in the same way if the bug was revoked and allowed before it was stranded.

**Cause.** The log takes a `Bar` only for a bug that it does not know, and a `Revoke` only for an entry in force. A stranded signature has no entry.

**What a fix needs.** A new rule in the log, which 0.2.0 would read differently. None was tried.

**Test.** The expected failure [`stranded_signature_allowed.py`](../../testing/known-bugs/cases/disks/stranded_signature_allowed.py).
