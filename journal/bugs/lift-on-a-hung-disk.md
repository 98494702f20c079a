# On a hung disk, a revocation stopped the agent's engine

Ids: core-7. Fixed.

An independent test of the core found it.

**How it showed.** The revoked bug stayed blocked, new signatures did not arrive, and `/v1/status` hung.

**Cause.** The engine wrote the note of a lift on its own thread, before it told the guard.

**Fix.** Only a worker writes it. Answers that rest on the lift waited for its sync already. Writes to `keys` now share half of the workers, so that a hung disk leaves some for replays.

The engine also read the store and modules for peers, renamed a pruned store, checked the store's name and deleted a retired build's cached files. Other threads now do all of those, and no reader holds the store's lock during a read.

The engine waits up to 50 ms for a read, and for none while one is late. Not waiting at all was rejected by reasoning: a peer is charged only after its read, so a burst of requests would all pass its rate limit.

**Cost.** Each read for a peer takes two switches between threads, and a host that has made one keeps one more thread. That was not measured.

A roster of over 120,000 hosts stayed on the disk, and the engine read it itself. A thread for those reads would not have ended the hang, since a block that names a founder cannot be applied without its record. So every roster now stays in memory, and [the reader](large-roster-on-disk.md) is gone. That costs 70 MB on each machine of a fleet with 500,000 founders, where a whole agent should take 50.

**Tests.** The cases `disks/lift_on_a_hung_disk.py` and `disks/read_on_a_hung_disk.py`, `a_very_large_roster_is_never_read_from_the_disk_again`, and `a_pruned_copy_is_renamed_by_the_next_write_and_not_by_its_adoption`. Two cases about a stuck engine had used this bug as their trigger, and now hold the engine's thread with `ptrace`.
