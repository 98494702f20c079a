# `cordon upgrade` gives up during a run of new bugs

Ids: outside-11. Open.

**How it shows.** At four new bugs a second, 4 and 7 of 10 upgrades failed in two runs. With none, no upgrade of 24 failed.

**Cause.** It tries five times, and each try leaves a window as long as the carrying of the newest signatures.

**The fix to try.** Retry for a time, such as a minute. Anyone who knows enough bugs could still hold an upgrade off, until members themselves carry the last
signatures over.

**Test.** [`upgrade_during_new_bugs.py`](../testing/known-bugs/cases/upgrade_during_new_bugs.py). Run `testing/known-bugs/run outside-11`.
