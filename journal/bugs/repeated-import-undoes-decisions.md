# Importing the same export again undoes later decisions

Ids: tools-261. Fixed.

**Found by** random commands against a model, in five of the first nine seeds.

**How it showed.** A fleet imported an export. Its operators ended an observation, or began to observe new signatures. The service was retired and enrolled again, or the log lost its end. The same import then exited with 0, and brought back the export's observers, so an exploit passed or an observed request was blocked. After two lost ends, it also undid a revocation.

**Cause.** An import yields to this fleet's words, but looks for those only since the last enrolment, and only for a bug's present name.

**Fix.** The first import leaves [a receipt](../decisions/receipts-for-imports.md), and a second brings only bugs that the log lacks.

**Test.** [`restores_against_a_model.py`](../../testing/known-bugs/cases/upgrades/restores_against_a_model.py).
