# `cordon revoke` refused the name of a bug that was in force

Ids: revoke-1. Open. It has no expected failure.

**How it showed.** In [the check of every row](../runs/promise-history.md#the-check-of-every-row-at-26d46591), the step `bugs_that_are_renamed` moved a service between builds that give one bug two names.
The bug was revoked under its second name (entry 16), allowed under its first (entry 11), and detected again (entry 169). After six more upgrades, `cordon revoke` with the first name twice exited with 1:
"that entry is not a signature in force". Every host that the record names went on blocking by entry 169.

**Cause.** Not established. The name probably led to an older entry. We did not try `cordon revoke 169`.
