# After a second enrolment, a finished upgrade is called unfinished

Ids: tools-280. Fixed.

**Found by** an independent test of the operator's tools.

**How it shows.** A service with a revoked signature was retired, enrolled again and upgraded, and each command succeeded. `cordon status` then said `NOT FULLY PROTECTED`, and that the upgrade to the older build was unfinished. The gap lasts until that build is retired, or rolled back to. Commit 35448d4e shows no gap.

**Cause.** Since f98464e0 such an enrolment is the entry `reenrol`. `unfinished_upgrades` counts only `enrol` and `add_build` as making a build the newest.

**Fix.** It counts `reenrol` too.

**Test.** [`finished_upgrade_is_a_gap.py`](../../testing/known-bugs/cases/upgrades/finished_upgrade_is_a_gap.py).
