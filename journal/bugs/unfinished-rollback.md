# An unfinished rollback counts as protection

Ids: tools-130. Open.

**Found by** an independent test of the operator's tools.

**How it showed.** A rollback to a retired build failed after it had enrolled that build, and before a renamed bug was confirmed on it. `cordon status` said `protected`, with no gap, while a server of that build passed the signed exploit. The same failure of a forward upgrade is a gap.

**Cause.** `unfinished_upgrades` skips a build if its module has ever been the newest, even under an earlier build's number. It also looks only at builds with a higher number than the newest, so by its code it misses a rollback to a build that is still enrolled too.

**Test.** [`unfinished_rollback.py`](../../testing/known-bugs/cases/upgrades/unfinished_rollback.py).
