# An upgrade calls a bug fixed because the new build's time-out comes first

Ids: verdict-303. Fixed.

**Found by** an independent review of [the fix for `SO_RCVTIMEO`](connection-errors-not-replayed.md), which caused it.

**How it showed.** A server reads to the end of the stream, with a time-out of a second. A fleet of 0.2.0 signed a bug there. An upgrade to the same source said that the exploit no longer trips it. A later one renamed the function, and its server let the same attack through.

**Cause.** A replay closes its clients after 1.7 s, and no read timed out in a build of 0.2.0. So the minimiser had dropped the client's close. On the new build the time-out came first.

**Fix.** If evidence does not trip its bug on another build, it is also tried with every connection closed at its end. That costs one more replay for a bug that is fixed.

**Test.** `upgrades/time_out_at_upgrade.py` in `testing/known-bugs/cases`.
