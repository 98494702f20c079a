# An import blocks an observed bug if the fleet has an `observe --new` of its own

Ids: tools-135. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** The export observed a signature on every host, as is done for one that legitimate requests trip. The new fleet had two operators, and `observe --new --except` for one host. That host blocked the requests from the first run of the import until the approval.

**Cause.** `Observing::hold` sets no hold if an operator's own `observe --new` is present, even if that leaves out some of the signature's observers. The exploit is handed in all the same, which needs no approval, and the `observe --entry` comes later.

**Fix.** The hold now widens the operator's setting if that lacks an observer, and puts it back at its end. So that this lifts nothing, each signature that came under the setting first gets an `observe --entry` with its present observers, as it does for a wider `observe --new`. That costs a command for each, and each then needs its own `off --entry`.

**Test.** [`import_without_a_hold.py`](../../testing/known-bugs/cases/upgrades/import_without_a_hold.py).
