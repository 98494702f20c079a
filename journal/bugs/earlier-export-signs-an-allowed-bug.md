# An earlier export brings back a signature that a later one had lifted

Ids: tools-420. Fixed.

**Found by** an independent test of the operator's tools, with random commands against a model.

**How it shows.** A bug was signed and observed, and then revoked and allowed. A new fleet imported the later export, and then the earlier. Both exited with 0. The bug was signed and only observed, so no detection got it blocked. 0.2.0 gave exports no order at all.

**Cause.** An export whose words all have receipts still brings every bug that this log lacks. A bug that was allowed leaves nothing in this log.

**Fix.** An import links every entry that a bug had before an `allow`, on any build and before any retirement. A signature with such a link is outdated, as a revocation already was.

**Test.** [`earlier_export_signs_an_allowed_bug.py`](../../testing/known-bugs/cases/upgrades/earlier_export_signs_an_allowed_bug.py).
