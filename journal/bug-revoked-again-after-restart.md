# A restart brought a revoked signature back

Ids: storage-18. Partly fixed.
Ids: outside-4. Fixed.

**How it showed.** A host obeyed a revocation, and was killed within 2 to 3 s or had its `data` restored. With no peer in reach it then answered `block` again.

**Cause.** An ordinary host wrote every block lazily, and a host that is catching up blocks by whatever log it has.

**Fix.** Before the guard obeys a revocation, the agent writes that block's height to `keys/revoked-BUILD-BUG`. It then syncs that file and the store at once.
A host that starts with a shorter log answers `catching_up` for that signature, until it has that block or is ready. It blocks by its other signatures as before.
A switch to observe-only mode and a state transfer may lift many signatures. Their height goes to `keys/last-lift`, and a host with a shorter log blocks nothing.

A power cut before those syncs ended could still lose both the note and the block. So an answer that may show a lift now waits until its notes are synced, or for 1 s, since a host whose disk fails or hangs must obey too.
Those answers are the API's views, `revoked` for a detection, and a verdict other than `block` on a request that trips a bug, or that is not replayed in a service with a revocation. The engine waits for nothing.
Nor do the host's datagrams, its metrics port or a service's policy, so these can show a lift a moment before it is synced, on a sound disk too.

A first version stopped all blocking after any lost revocation or upgrade, so that a proxy with `--fail open` passed confirmed attacks.

**Test.** `testing/known-bugs/cases/revocation_shown_before_sync.py`, `revoked_again_after_kill.py` and `revoked_again_from_old_disk.py`.

**Cost.** Every host keeps one small file for each revocation, and makes three syncs for it. Just after a lift or a state transfer, those answers wait for two of the syncs.
A host whose log is below `keys/last-lift` passes attacks that its old log would have blocked, if its proxy has `--fail open`.

**What stays open.** A host whose disk has synced nothing within that second obeys all the same, and a power cut then brings the signature back until the host has caught up. That breaks promise D19.
No rule can close this. Take two hosts whose disks stop writing, which later lose power and start with no peer in reach. Only the first had heard of a revocation meanwhile.
Their disks are the same, so both block or neither does. Either the first blocks a revoked signature, or the second passes a confirmed exploit, as would every cut-off host after a power cut.
The only other way is for the first never to obey, and so to block legitimate requests for as long as its disk fails. We chose the harm that needs three faults at once, and ends with the first contact with a peer.
[`revoked_again_after_power_cut.py`](../testing/known-bugs/cases/revoked_again_after_power_cut.py) is expected to fail. It makes the syncs hang, and puts the old files back in place of a real power cut.
