# After an import, a signature that was new no longer follows `observe --new`

Ids: tools-422. Fixed.

**Found by** an independent test of the operator's tools, with random commands against a model.

**How it shows.** The export had a bug that was only observed because it was new. This fleet had signed that bug already, or had allowed it. After the import, `observe off --new` exited with 0, and the exploit went on passing. A later export's `off --entry` was ignored in the same way. `cordon status` does list the entry as observed. 0.2.0 enforces the bug, since its import carried no observation.

It can also go the other way. If the older signature had itself been new in an earlier trial, the import left it enforced, where the lost end only observed its successor. That has no test.

**Cause.** Such an entry cannot count as new here, so `Observing::carry` and `give` name its observers. That command then passes for an operator's word on the one signature.

**First fix.** If the export has revoked and allowed the bug since the logs agreed, the import does so too, and hands it in after `observe --new`. It first checks that the evidence works here. Hosts that do not observe the bug pass it until then, as they did in the export's fleet.

**Fix.** A fleet that had detected the bug before its first import still named its observers. An import now [leaves such a signature alone](../decisions/import-fills-gaps.md), exits with 1, and prints the commands that sign it afresh. That replaces the first fix.

**Test.** [`import_pins_a_new_signature.py`](../../testing/known-bugs/cases/upgrades/import_pins_a_new_signature.py).
