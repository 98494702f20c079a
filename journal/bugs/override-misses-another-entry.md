# An override does not cover another entry of its bug

Ids: tools-29. Open.

An independent test of the operator's tools found it. After `revoke`, `allow` and a new detection, a host blocked the bug again, although it was still listed as overridden. Nor does an override cover the other entry of a bug that was detected during a roll-out, until an upgrade links them.

**Cause.** An override names only an entry, and the log's state forgets an entry once its signature is ordered again.

**What would fix it.** The override's file must hold the bug's name too, which changes the format of `keys`. That was not tried.

**Test.** `testing/known-bugs/cases/upgrades/override_misses_another_entry.py`.
