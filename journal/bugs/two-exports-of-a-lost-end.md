# Of two exports of a lost end, the earlier one won

Ids: tools-71. Fixed.

An independent test of the fixes to imports found it. A lost end of the log observed a signature, and then enforced it again. After an export from each moment was imported, the signature was only observed.

**Cause.** [The fix for tools-53](import-of-a-lost-end.md) gave the earlier export's command again. The next import took that for a decision made since the loss.

**Fix.** An import first notes in the log which lost commands it will give again, and which ones the lost end had itself replaced. The notes are links under hashed numbers, as for [tools-57](earlier-export-revokes-again.md), so no format changes. They cost one more command for each service. A link needs a name that the log knows. If it knows none, the import first bars and allows a name that no fault has, which costs two more commands.

**Test.** `testing/known-bugs/cases/upgrades/two_exports_of_a_lost_end.py`, which has both orders and two operators. `two_exports_and_no_bug.py` beside it has a service with no bug.
