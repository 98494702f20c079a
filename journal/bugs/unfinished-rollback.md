# An unfinished rollback counts as protection

Ids: tools-130. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A rollback to a retired build failed after it had enrolled that build, and before a renamed bug was confirmed on it. `cordon status` said `protected`, with no gap, while a server of that build passed the signed exploit. The same failure of a forward upgrade is a gap.

**Cause.** `unfinished_upgrades` skips a build if its module has ever been the newest, even under an earlier build's number. It also looks only at builds with a higher number than the newest, so by its code it misses a rollback to a build that is still enrolled too.

**Fix.** An enrolled build is a gap unless it has been the newest since it was last enrolled, whatever its number. So a later upgrade no longer hides an unfinished one either. A failed rollback to a finished build that is still enrolled is no gap, since it takes nothing from that build.

**Test.** [`unfinished_rollback.py`](../../testing/known-bugs/cases/upgrades/unfinished_rollback.py).
