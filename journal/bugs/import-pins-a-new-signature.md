# After an import, a signature that was new no longer follows `observe --new`

Ids: tools-422. Open.

**Found by** an independent test of the operator's tools, with random commands against a model.

**How it shows.** The export had a bug that was only observed because it was new. This fleet had signed that bug already, or had allowed it. After the import, `observe off --new` exited with 0, and the exploit went on passing. A later export's `off --entry` was ignored in the same way. `cordon status` does list the entry as observed. 0.2.0 enforces the bug, since its import carried no observation.

It can also go the other way. If the older signature had itself been new in an earlier trial, the import left it enforced, where the lost end only observed its successor. That has no test.

**Cause.** Such an entry cannot count as new here, so `Observing::carry` and `give` name its observers. That command then passes for an operator's word on the one signature.

**Untried.** Revoke and allow the older entry, and hand the bug in after `observe --new`.

**Test.** [`import_pins_a_new_signature.py`](../../testing/known-bugs/cases/upgrades/import_pins_a_new_signature.py), an expected failure.
