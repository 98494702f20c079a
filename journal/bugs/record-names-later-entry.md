# A record of an attack names a later entry, and another build's line

Ids: clients-29. Open.

**Found by** an independent test of the clients and connectors.

**How it showed.** After `revoke`, `allow` and a new confirmation, `cordon explain` gave the new entry for an old attack. After an upgrade, an old server's attack was placed at the new build's line.

**Cause.** The entry is looked up when the record is shown, and the line comes from the newest build.

**Left to try.** Store the entry in the record, and describe the fault with the server's own build.

**Test.** [`record_names_later_entry.py`](../../testing/known-bugs/cases/arming/record_names_later_entry.py).
