# A record of an attack names a later entry, and another build's line

Ids: clients-29. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** After `revoke`, `allow` and a new confirmation, `cordon explain` gave the new entry for an old attack. After an upgrade, an old server's attack was placed at the new build's line.

**Cause.** The entry is looked up when the record is shown, and the line comes from the newest build.

**Fix.** The agent describes a fault with its server's own build. A record cannot gain a field for the entry without a new message and a new file, and old records would still lack it. So the command asks the host when it logged each `allow` of that bug, and gives a record from before one the entry that the signature had then. The choice of the build has no test.

**Test.** [`record_names_later_entry.py`](../../testing/known-bugs/cases/arming/record_names_later_entry.py).
