# An earlier export revokes a bug that a later one had only allowed

Ids: tools-70. Fixed.

An independent test of the fixes to imports found it. A bug was revoked, exported, allowed and exported again. A new fleet imported the later export and then the earlier one. That barred the bug, so no detection got it signed.

**Cause.** [The fix for tools-57](earlier-export-revokes-again.md) links an undone revocation to the bug's signature in force. Here there is none, and the log takes no link to a bug that it does not know.

**Fix.** The link now starts at any name that the log knows, as [the notes of a lost end](two-exports-of-a-lost-end.md) do. A revocation with such a link counts as undone. The link alone was not enough: the plan still barred a bug that the log did not know.

**Test.** `testing/known-bugs/cases/upgrades/earlier_export_after_allow.py`.
