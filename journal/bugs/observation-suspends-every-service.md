# Any observation makes a host with an older disk block nothing until it catches up

Ids: record-134. Fixed.

An independent test of the core found it.

**How it shows.** An operator gives `cordon observe other on --new --host h1`. Another host's `data` is then restored from before that, and it cannot reach the committee. Its guard answers 503 to the confirmed exploits of every service, though the command lifted none of them there. The manual says that a host which is catching up blocks the signatures that it has.

**Cause.** `Lift::all_of`, in `crates/protocol/host/src/interface/lifts.rs`, noted `Observe` and `ObserveNew` as a lift of any signature, whatever service and hosts they name. [A host whose log is below that note](revoked-again-after-restart.md) blocks nothing.

**Fix.** A host notes no observation that leaves it out. It notes one that includes it for that service alone, in `keys/revoked-BUILD-ff…ff`, where `BUILD` is the service's first. Its guard and its servers' tables then suspend only that service. A state transfer still suspends all, as does a note that an earlier version wrote.

**Cost.** 0.2.0 takes the new note for a revocation of no known bug. So a host that goes back to it, and also to a disk from before the observation, blocks until it has caught up.

**Test.** [`old_disk_after_an_observation.py`](../../testing/known-bugs/cases/disks/old_disk_after_an_observation.py).
