# `cordon revoke` refused the name of a bug that was in force

Ids: revoke-1. Fixed.

**How it showed.** In [the check of every row](../runs/promise-history.md#the-check-of-every-row-at-26d46591), the step `bugs_that_are_renamed` moved a service between builds that give one bug two names.
The bug was revoked under its second name (entry 16), allowed under its first (entry 11), and detected again (entry 169). After six more upgrades, `cordon revoke` with the first name twice exited with 1:
"that entry is not a signature in force". Every host that the record names went on blocking by entry 169.

**Cause.** A name led only to the entries that had ordered that very name. The first name's entry had been allowed, and the bug had come back under its second.

**Fix.** A name whose entry is neither in force nor revoked now leads to the bug's latest entry that is, under any of its names. The test is `a_bug_that_came_back_under_another_name_is_found_by_its_first`.

**Afterwards.** With the same seed the step got further, and then failed by its own mistake: of a bug's two entries it allowed one twice. With that repaired, `sequences` and `commands` pass.
