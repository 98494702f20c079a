# A restart brought a revoked signature back

Ids: storage-18. Partly fixed.
Ids: outside-4. Fixed.

**How it showed.** A host obeyed a revocation, and was killed within 2 to 3 s or had its `data` restored. With no peer in reach it then answered `block` again.

**Cause.** An ordinary host wrote every block lazily, and a host that is catching up blocks by whatever log it has.

**Fix.** Before the guard obeys a revocation, the agent writes that block's height to `keys/revoked-BUILD-BUG`. It then syncs that file and the store at once.
A host that starts with a shorter log answers `catching_up` for that signature, until it has that block or is ready. It blocks by its other signatures as before.
A switch to observe-only mode and a state transfer may lift many signatures. Their height goes to `keys/last-lift`, and a host with a shorter log blocks nothing.

A first version stopped all blocking after any lost revocation or upgrade, so that a proxy with `--fail open` passed confirmed attacks.

**Test.** `testing/known-bugs/cases/revoked_again_after_kill.py` and `revoked_again_from_old_disk.py`.

**Cost.** Every host keeps one small file for each revocation, and makes three syncs for it.
A host whose log is below `keys/last-lift` passes attacks that its old log would have blocked, if its proxy has `--fail open`.

**What stays open.** The guard obeys a revocation before those syncs end, so a power cut in between can lose both the note and the block. The host then blocks by that signature until it has caught up, which breaks promise D19.
No fix was tried. The guard could wait for a sync, but a host with a failing disk must obey revocations too.
[`revoked_again_after_power_cut.py`](../testing/known-bugs/cases/revoked_again_after_power_cut.py) is expected to fail. It makes the syncs hang, and puts the old files back in place of a real power cut.
