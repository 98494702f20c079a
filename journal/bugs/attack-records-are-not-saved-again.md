# Attack records are not saved again after a full disk

Ids: record-135. Fixed.

An independent test of the core found it.

**How it shows.** A server stops an attack while `data` is full. Space is freed, and any time later the agent is killed. `cordon explain ID` then says that the host has no such record, although a kill should lose only the last 2 s. A later attack or a clean stop would have saved it.

**Cause.** `save`, in `crates/daemon/agent/src/servers/stops.rs`, ignores a failed write, and `keep_saving` waits for the next record before it tries again.

**Fix.** A failed write counts as a new record, so it is tried again after the same delay, until it succeeds.

**Test.** [`attack_record_after_a_full_disk.py`](../../testing/known-bugs/cases/disks/attack_record_after_a_full_disk.py).
