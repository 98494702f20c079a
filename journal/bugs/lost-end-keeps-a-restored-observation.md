# An import drops a lost `observe off` after a second enrolment

Ids: tools-283. Fixed.

**Found by** an independent test of the operator's tools, with random commands against a model.

**How it shows.** A service with an observed signature was retired, and enrolled again with a build that renames the bug. After a backup, `cordon observe off --entry` enforced it, and that entry was lost. The import exited with 0, and every host went on letting the exploit through. Commit 35448d4e blocks it.

**Cause.** `lost_end::words` does not count what a `reenrol` observes. So `give_again` sees no word on the new name, and leaves it to the rest of the import. That takes the same observers for this fleet's word, in `is_spoken_of`, and keeps them.

**Fix.** A lost word on a bug is also given again if this log has no word on that name, but has observers for it.

**Test.** [`lost_end_keeps_a_restored_observation.py`](../../testing/known-bugs/cases/upgrades/lost_end_keeps_a_restored_observation.py).
