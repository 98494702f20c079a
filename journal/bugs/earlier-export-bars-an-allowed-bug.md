# An earlier export revokes a bug that a later one had only allowed

Ids: tools-70. Open.

An independent test of the fixes to imports found it. A bug was revoked, exported, allowed and exported again. A new fleet imported the later export and then the earlier one. That barred the bug, so no detection got it signed.

**Cause.** [The fix for tools-57](earlier-export-revokes-again.md) links an undone revocation to the bug's signature in force. Here there is none, and the log takes no link to a bug that it does not know.

**Fix.** None was tried. Import only the latest export, or `allow` the bar.

**Test.** `testing/known-bugs/cases/upgrades/earlier_export_after_allow.py`.
