# An import undoes a `host update` that was given after the loss

Ids: tools-151. Fixed.

**Found by** an independent test of the fixes to imports.

**How it shows.** A lost end made a host ineligible, and then eligible again. After the loss an operator made it ineligible. The import succeeded, and made it eligible. The guide says that an export yields to any decision made since. This came with the fix for tools-133.

**Cause.** `LostEnd::shut_outs` takes a record to be old if the lost end ever had it, although an operator may have chosen it since. By the code, the same holds for a host's address and for an operator's keys.

**Fix.** An import overwrites no operator or host record that has changed since the loss. It cannot tell an operator's command from that of an earlier export's import. So if the present keys are ones that the lost end gave and then ended, it names them and exits with 1. An address or eligibility that came from an earlier export stays.

**Test.** [`import_undoes_a_host_update.py`](../../testing/known-bugs/cases/upgrades/import_undoes_a_host_update.py).
