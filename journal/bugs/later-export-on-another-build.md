# A later export lifts a signature for good, in a fleet with another build

Ids: tools-320. Fixed. No release has it.

**Found by** an independent test of the [receipts for imports](../decisions/receipts-for-imports.md), which caused it.

**How it shows.** A fleet imported three exports in order. The first had a bug in force, the second had revoked and allowed it, and the third had signed it again. The third import exited with 1 and `it lacks its build or its evidence`, and the exploit passed. Before the receipts, the first signature stayed in force.

**Cause.** The later words are given again as those of a lost end are. That handed in an allowed bug only on the export's own module, which a lost end's fleet has and another fleet often lacks.

**Fix.** The import tries the evidence on each enrolled build of the service.

**Test.** [`later_export_on_another_build.py`](../../testing/known-bugs/cases/upgrades/later_export_on_another_build.py).
