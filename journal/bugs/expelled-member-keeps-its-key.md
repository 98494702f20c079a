# A member that was removed with `--now` kept its term key

Ids: core-16. Fixed.

An independent test of the core found it.

**How it showed.** After three such removals, 2f+1 keys of the first committee lay on disks that had left the fleet.

**Cause.** Keys were erased only at the start of a later term, of which an expelled host never hears.

**Fix.** A host erases every term key once the block that removes it is synced. One that never gets that block keeps them.

**Test.** `a_member_that_is_expelled_erases_its_key_once_that_is_synced`.
