# An upgrade silently ends `cordon override --entry`

Ids: agent-11, operator-24. Open.

**How it shows.** After an upgrade the host blocked the request under a new entry, while its status still showed the override of the old one.

**Cause.** The override is a log index, and the new build's signature has another. Nothing in the log links the two.

**The fix to try.** Record in the log which entry a carried signature comes from, and follow that. Or let an override whose build was replaced cover the whole
service until it is cleared.

**Test.** [`override_ends_at_upgrade.py`](../testing/known-bugs/cases/override_ends_at_upgrade.py). Run `testing/known-bugs/run agent-11 operator-24`.

**Tried.** Matching the override to the same bug name on earlier builds passed the test, and was undone. Names come from the numbers of sites, which shift when the source changes, so it could switch off another signature.
