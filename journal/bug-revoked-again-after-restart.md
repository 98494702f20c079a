# A restart brought a revoked signature back

Ids: storage-18, outside-4. Fixed.

**How it showed.** A host obeyed a revocation, and was killed within 2 to 3 s or had its `data` restored. With no peer in reach it then answered `block` again.

**Cause.** An ordinary host wrote every block lazily, and a host that is catching up blocks by whatever log it has.

**Fix.** Before the guard obeys a block that revokes a signature, activates a build, retires a service or turns on observe-only mode, the agent writes that block's height to `keys/last-lift`.
It then syncs that file and the store at once. A state transfer counts as such a block. A host that starts with a shorter log answers `catching_up` in place of `block`, until it has that block or is ready.
A power cut in the moment before those syncs can still lose both.

**Test.** `testing/known-bugs/cases/revoked_again_after_kill.py` and `revoked_again_from_old_disk.py`.

**Cost.** Such a host blocks nothing until it has caught up that far, so behind a proxy with `--fail open` it passes attacks that its old log would have blocked.
Every host makes two or three syncs for each of those commands.
