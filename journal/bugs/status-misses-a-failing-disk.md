# The status misses an ordinary host's failing disk, and two approvals can share an entry

Ids: K34. Fixed.

A review of the journal found both. A failing disk on an ordinary host shows only in its metrics. Two operators who approve one draft at the same moment both see its one entry as their success.

**Cause.** A host's answer to the status has no field for its disk, unless it is a member. A command is known by its contents, whichever approvals it has.

**Fix.** A host whose disk is failing answers `WantState` with the new message `DiskFailing`, and the status lists it as a gap. The command then asks that host for its presence and its census by themselves, as it would a silent one. A healthy fleet sends nothing more than before. If that one datagram is lost, that run of the status misses the disk.

`cordon approve` now succeeds only if the entry has its own approval. Otherwise it says that the command has taken effect already, as it would have a moment later.

**Test.** `disks/status_misses_failing_disk.py` and `operators/approved_at_one_moment.py`, in `testing/known-bugs/cases`.
