# A revocation lifts only one entry of a moved over-read

Ids: core-133. Fixed.

An independent test of the fixes to the protocol found it.

**How it shows.** One detection gets a read signed on two builds, which have it in different functions and objects of different sizes. `cordon revoke` of one entry succeeds, and says nothing of the other. The servers of the other build go on blocking.

**Cause.** Since [the fix for a moved read](moved-read-on-one-build.md), an agent takes an `OtherRead` for the same bug when it signs. `cordon revoke` does not when it looks for the other names of a bug.

**Fix.** That change is undone, so a detection no longer makes the second entry.

**Test.** [`revocation_misses_a_moved_read.py`](../../testing/known-bugs/cases/upgrades/revocation_misses_a_moved_read.py).
