# `upgrade` says that an observed entry stays blocked

Ids: tools-242. Fixed.

**Found by** an independent test of the fixes to imports and second enrolments.

**How it showed.** `cordon upgrade` said `the exploit still works, and stays blocked` of an entry that every host only observed. It was first seen in a mixed fleet, but any fleet shows it.

**Cause.** The report looked for observers only if the decision came from an export or a retired service.

**Fix.** It does so for every entry. A bug that the upgrade has yet to move goes by its old name.

**Test.** [`observed_is_called_blocked.py`](../../testing/known-bugs/cases/upgrades/observed_is_called_blocked.py).
