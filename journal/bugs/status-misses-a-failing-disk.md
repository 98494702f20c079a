# The status misses an ordinary host's failing disk, and two approvals can share an entry

Ids: K34. Open.

A review of the journal found both. A failing disk on an ordinary host shows only in its metrics. Two operators who approve one draft at the same moment both see its one entry as their success.

**Cause.** A host's answer to the status has no field for its disk, unless it is a member. A command is known by its contents, whichever approvals it has.

**What would fix it.** The first needs a new kind of message. The second would compare the entry's approvers, though the command has taken effect either way. Neither was tried.

**Test.** `testing/known-bugs/cases/disks/status_misses_failing_disk.py` shows the first. The second has none.
