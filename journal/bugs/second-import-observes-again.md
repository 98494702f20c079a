# Running an import again undoes `observe off --new`

Ids: tools-132. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** An export's signature was observed as a new one. After the import, the new fleet's operator enforced it with `observe off --new`. The same import was then run again, as it is after another build is enrolled. It succeeded, and every host passed the exploit.

**Cause.** `Observing::carry` yields only to a word about that very entry. `Observing::new` notices the later `off --new`, but only for the setting itself, so each signature that it released gets an `observe --entry`.

**Fix.** [An observation that came of `observe --new`](../decisions/carrying-a-standing.md#observations) yields to a later `--new` of this fleet that applied to the signature.

**Test.** [`second_import_observes_again.py`](../../testing/known-bugs/cases/upgrades/second_import_observes_again.py).
