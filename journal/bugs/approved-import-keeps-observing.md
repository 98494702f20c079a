# An import that waits for approvals keeps an observation that a revocation has ended

Ids: tools-325. Fixed.

**Found by** an independent test of the [receipts for imports](../decisions/receipts-for-imports.md), with random exports.

**How it shows.** A fleet with two operators imported an export with a bug observed. In a later export the bug had been revoked, allowed and signed again. That import succeeded, and the exploit passed. With one operator it is blocked.

**Cause.** A `revoke` is a word on two topics, and a note does not name its topic. The first run notes that `allow` has replaced it. The run after the approval takes that for the observation too, and skips it.

**Fix.** A revocation has one note as such, and another as the end of an observation.

**Test.** [`approved_import_keeps_observing.py`](../../testing/known-bugs/cases/upgrades/approved_import_keeps_observing.py).
