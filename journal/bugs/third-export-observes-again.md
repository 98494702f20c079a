# An import leaves out an observation, after an earlier import has ended one

Ids: tools-414. Fixed.

**Found by** random commands against a model, with three exports.

**How it showed.** A bug was observed in the first export. In the second it had been revoked, allowed and signed again, and the third observed it. All three imports succeeded, and the bug was blocked.

**Cause.** The second import ends the observation by `observe off`, a command that the export does not have. The third took that for an operator's word.

**Fix.** An import's `observe off` may stand for an export's revocation.

**Test.** [`third_export_observes_again.py`](../../testing/known-bugs/cases/upgrades/third_export_observes_again.py).
