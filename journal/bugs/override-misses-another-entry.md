# An override does not cover another entry of its bug

Ids: tools-29. Partly fixed.

An independent test of the operator's tools found it. After `revoke`, `allow` and a new detection, a host blocked the bug again, although it was still listed as overridden. Nor does an override cover the other entry of a bug that was detected during a roll-out, until an upgrade links them.

**Cause.** An override names only an entry, and the log's state forgets an entry once its signature is ordered again.

**Fix.** An override now [goes by its bug](override-after-a-lost-end.md), so it covers a new signature from its confirmation on.

**What is left.** The two entries of a roll-out have different names, and only a replay of the evidence shows that they are one bug. An ordinary host has no evidence, and an override must work with no other host. To match by function and kind of fault would lift that function's other bugs too. The log would have to link the two names as it orders the second, which is a new kind of entry.

**Test.** `testing/known-bugs/cases/upgrades/override_follows_its_bug.py`. The rest has an expected failure, `testing/known-bugs/cases/upgrades/override_misses_another_entry.py`.
