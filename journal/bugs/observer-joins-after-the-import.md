# A second import does not complete an observation for a host that has joined meanwhile

Ids: tools-400. Fixed.

**Found by** a review of the fixes to importing a lost end.

**How it showed.** A lost end joined a host, and named it in `cordon observe`. The first import failed, and gave the observation without that host. After the host had joined again, a second import succeeded and changed nothing. The host passed exploits that it should have blocked, and blocked one that it should have observed.

**Cause.** The second import took the first one's incomplete command for an operator's decision.

**Fix.** An incomplete list of observers also names a host that cannot exist. Such a list is no operator's word, so the next import replaces it. `cordon status` says that it lacks some hosts.

**Test.** [`observer_joins_after_the_import.py`](../../testing/known-bugs/cases/upgrades/observer_joins_after_the_import.py).
