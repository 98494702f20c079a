# A host with an old disk mistook which signature had been revoked

Ids: storage-20. Fixed.

**How it showed.** An upgrade renamed a bug, whose signature was then revoked. A host whose `data` was from before the upgrade, and that could reach no peer, blocked by it again. It also stopped blocking another service's bug that had the revoked one's name.

**Cause.** [The note of a revocation](revoked-again-after-restart.md) had only the bug's name, which means nothing on another build.

**Fix.** The note names the build too. Each signature from which upgrades have carried the revoked one gets a note as well.

**Test.** `testing/known-bugs/cases/disks/revoked_again_on_old_build.py`.

**Cost.** One more small file for each upgrade that a revoked signature has come through.
