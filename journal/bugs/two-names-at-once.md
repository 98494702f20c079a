# One revocation leaves a bug blocked if two variants were detected at once

Ids: W10. Fixed.

A review of weakened tests noticed that the lab no longer raced two names of one bug. A new test of that race found this.

**How it showed.** Two requests overran different arrays at one place, and were detected at the same moment. Both names were confirmed, in 8 races of 8. `cordon revoke` of one entry succeeded, and every host went on blocking both requests by the other.

**Cause.** Either name covers the other, so the second is not signed once the first is. But nothing links two that are confirmed together, and the command looked for other names only on other builds.

**Fix.** `revoke`, `allow` and `observe --entry` also take each entry that the given one covers, if that was so under the names that both first had. Two bugs that come to share a place in a later build thus stay apart.

**Test.** [`two_names_at_once.py`](../../testing/known-bugs/cases/detections/two_names_at_once.py), which fails without the fix.
