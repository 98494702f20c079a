# An import's advice brings back a revocation that was undone

Ids: tools-260. Fixed.

**Found by** a reading of [the import that kept asking for an export](import-of-an-imported-bar.md), and then shown on real fleets.

**How it showed.** A second fleet imported two revocations, and allowed one, which was signed again. A third fleet, whose build renames both bugs, imported the second's export. It was told to import the first's too. That revoked the allowed bug, and its exploit passed.

**Cause.** The import needed only the first export's evidence. But no log says that one fleet came from another, so importing that export also carries its outdated decisions.

**Fix.** The import asks for `--imported`, which takes an export's evidence and none of its decisions. The recovery guide says not to import the earlier export.

**Test.** [`earlier_export_revokes_again.py`](../../testing/known-bugs/cases/upgrades/earlier_export_revokes_again.py).
