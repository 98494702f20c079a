# An import never succeeds if the lost end fixed a bug and retired the old build

Ids: tools-154. Fixed.

**Found by** an independent test of the fixes to imports.

**How it shows.** A lost end upgraded a service to a build that fixes a signed bug, and retired the old build. After the upgrade was made again, the import exited with 1 and asked for `cordon retire`. After that too, it exited with 1, because the signature's `exploit trips nothing on this fleet's builds`. The fleet then lacked nothing. Before the fix for tools-133, the first of those imports succeeded.

**Cause.** `LostEnd::builds` wants the old build retired. `Imported::add` wants each exploit to trip an enrolled build, even if this log has that very entry, and the export has retired its build too.

**Fix.** An entry whose exploit trips nothing is no longer in doubt if this log has a signature for its bug.

**Test.** [`import_of_a_retired_build.py`](../../testing/known-bugs/cases/upgrades/import_of_a_retired_build.py).
