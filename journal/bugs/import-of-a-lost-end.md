# After the end of the log was lost, an import dropped its decisions

Ids: tools-53. Fixed.

An independent test of the fixes to upgrades and restores found it. The recovery guide says to import a later export. That succeeded, but dropped an `observe off`, an `allow` and its new signature, or a second `revoke`.

**Cause.** An import preferred any word in this log to the export's, even if the export continued this very log.

**Fix.** For an export of the same fleet, `import` finds where the two logs part. It first gives again each later command whose topic this log last spoke of before that point. A bug that must be signed again needs its build enrolled and its evidence, or else the import names the entry and fails.

**Test.** `testing/known-bugs/cases/upgrades/import_of_a_lost_end.py`.
