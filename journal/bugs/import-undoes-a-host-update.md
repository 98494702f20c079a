# An import undoes a `host update` that was given after the loss

Ids: tools-151. Open.

**Found by** an independent test of the fixes to imports.

**How it shows.** A lost end made a host ineligible, and then eligible again. After the loss an operator made it ineligible. The import succeeded, and made it eligible. The guide says that an export yields to any decision made since. This came with the fix for tools-133.

**Cause.** `LostEnd::shut_outs` takes a record to be old if the lost end ever had it, although an operator may have chosen it since. By the code, the same holds for a host's address and for an operator's keys.

**Test.** [`import_undoes_a_host_update.py`](../../testing/known-bugs/cases/upgrades/import_undoes_a_host_update.py).
