# A first fleet's export revokes what its successor had signed again

Ids: tools-286. Fixed.

**Found by** an independent test of the operator's tools.

**How it shows.** A second fleet imported a revocation, allowed it, and signed the bug again. A third fleet imported the second's export, and blocked the exploit. It then imported the first's, as `import` asks if [another revoked bug was renamed](import-of-an-imported-bar.md). That exited with 0, and revoked the signature. Commit 35448d4e does the same, and 0.2.0 keeps the signature.

**Cause.** [An undone revocation](earlier-export-revokes-again.md) is linked under a number that is hashed from its fleet and entry. The second fleet undid its own bar, and nothing ties that to the first fleet's entry. So the imported signature passes for a detector's, which a revocation outweighs.

**Fix.** The second fleet's import left [a receipt](../decisions/receipts-for-imports.md), and the third inherits it. An export with an inherited receipt revokes nothing. `import` also [no longer asks for it](advice-revokes-again.md).

**Test.** [`first_fleet_revokes_again.py`](../../testing/known-bugs/cases/upgrades/first_fleet_revokes_again.py).
