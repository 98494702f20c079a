# On a hung disk, a revocation stopped the agent's engine

Ids: core-7. Partly fixed.

An independent test of the core found it.

**How it showed.** The revoked bug stayed blocked, new signatures did not arrive, and `/v1/status` hung.

**Cause.** The engine wrote the note of a lift on its own thread, before it told the guard.

**Fix.** Only a worker writes it. Answers that rest on the lift waited for its sync already. Writes to `keys` now share half of the workers, so that a hung disk leaves some for replays.

**What is left.** The engine still reads the store and modules for peers, renames a pruned store and deletes a retired build's cached files on its own thread. A disk that hangs in one of those stops it as before. Moving the reads needs a store that can be read without its lock, which the engine takes to append.

**Tests.** The case `disks/lift_on_a_hung_disk.py`, and the expected failure `disks/read_on_a_hung_disk.py`. Two cases about a stuck engine had used this bug as their trigger, and now use that read.
