# A waiting import has new signatures only observed

Ids: tools-54. Fixed.

An independent test of the fixes to upgrades and restores found it. With two operators, an export with one entry that one host observed made every host pass a newly confirmed bug, until the last approval.

**Cause.** An entry could be observed only once it was in the log. So [a hold](../decisions/carrying-a-standing.md) observed all new signatures meanwhile, and it did so on every host.

**Fix.** A first fix had the hold name only the hosts that observe those signatures, which could still be all. A new kind of entry, `observe_bug`, observes a bug by its name before it is handed in. An import gives it for the names on every build first, since a host gets an exploit signed on all of them.

**Cost.** A host or a command of 0.2.0 cannot follow a log with that entry. So a fleet that 0.2.0 founded [keeps the hold until it allows redraws](release-cannot-follow-the-log.md).

**Test.** [`import_suspends_new_signatures.py`](../../testing/known-bugs/cases/upgrades/import_suspends_new_signatures.py), and `restore_by_two_operators.py` beside it.
