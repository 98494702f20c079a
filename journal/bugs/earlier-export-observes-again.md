# An earlier export observes what a later one enforces

Ids: tools-284. Fixed.

**Found by** an independent test of the operator's tools, with random commands against a model.

**How it shows.** A fleet observed a service and a signature, was exported, ended both observations and was exported again. A new fleet imported the later export, and blocked both exploits. It then imported the earlier one, which exited with 0, and every host let both through. `observe --new` comes back in the same way. `cordon status` does list the gaps. Commit 35448d4e does the same, and 0.2.0 imports no observation.

**Cause.** An import writes nothing for an observation that has ended, so the new log has no word that could outweigh the earlier export's. [Undone revocations](earlier-export-revokes-again.md) get a link for that purpose.

**Fix.** The later import leaves [a receipt](../decisions/receipts-for-imports.md) for each of its export's words. An export with no other word changes no observation.

**Test.** [`earlier_export_observes_again.py`](../../testing/known-bugs/cases/upgrades/earlier_export_observes_again.py).
