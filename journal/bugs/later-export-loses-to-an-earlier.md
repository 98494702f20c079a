# A later export loses to an earlier one that was imported first

Ids: tools-285. Fixed.

**Found by** an independent test of the operator's tools.

**How it shows.** A new fleet imported an export with one bug revoked and one observed. It then imported a later export of the same fleet, which enforced both. That exited with 0 and `a later decision about this bug holds instead`, although no operator of the new fleet had made one. Both exploits passed. Commit 35448d4e does the same, and so does 0.2.0 for the revocation.

**Cause.** The plan takes any standing that this log has for its operators' word, even if an import gave it. The export's undone revocation is only linked, which stops a later bar and does not end an earlier one.

**Fix.** The earlier import leaves [a receipt](../decisions/receipts-for-imports.md). The words that came after it are given again, as those of a lost end are, unless an operator has spoken here.

**Test.** [`later_export_loses_to_an_earlier.py`](../../testing/known-bugs/cases/upgrades/later_export_loses_to_an_earlier.py).
