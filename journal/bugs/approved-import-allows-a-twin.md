# With two operators, an import drops a revocation that followed the `allow` of twin entries

Ids: tools-413. Fixed.

**Found by** random commands against a model, with several exports.

**How it showed.** A bug's twin entries were revoked and allowed, and one was signed and revoked again. A fleet with two operators imported an export from before the `allow`, and then the last. Both succeeded, and the bug could be signed.

**Cause.** `cordon approve` gives an `allow` for the twin too. The import's next run took that for an operator's later word.

**Fix.** The import notes beforehand that such an `allow` may come, as it does for those that it gives itself.

**Test.** [`approved_import_allows_a_twin.py`](../../testing/known-bugs/cases/upgrades/approved_import_allows_a_twin.py).
