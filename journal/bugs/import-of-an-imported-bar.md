# An import keeps asking for an export that has been imported

Ids: tools-222. Fixed.

**Found by** an independent test of the operator's tools.

**How it shows.** A second fleet imported a revocation. A third fleet, whose build renames that bug, imports the exports of both. The later import always exits with 1 and `import the export that it came from too`, in either order, although the fleet has the revocation. 0.2.0 fails too.

**Cause.** `findings.rs` doubts an export's bar that has no evidence and no site in the build. It does not see that an earlier import has barred the bug's new name.

**Fix.** `import` takes `--imported`, as `upgrade` does, and asks for that. The earlier export lends its evidence, which shows the bug's new name. Nothing else can, since a bar has no evidence. The option may now be repeated, for a fleet that has had several imports.

A note in the log could have tied the two names at the first import, at the cost of an approval. It was not built, because importing the earlier export [is itself harmful](advice-revokes-again.md).

**Test.** [`import_of_an_imported_bar.py`](../../testing/known-bugs/cases/upgrades/import_of_an_imported_bar.py).
