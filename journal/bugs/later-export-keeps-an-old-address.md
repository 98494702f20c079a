# An import of the latest export silently keeps an earlier export's address

Ids: tools-170. Fixed.

**Found by** an independent test of the fixes to importing a lost end.

**How it shows.** A lost end moved a host twice. An operator imports an export from between the moves, and then finds and imports the latest. That import succeeds without naming the host, which stays at its earlier address. Before the fix of tools-151, it got its last address.

**Cause.** `LostEnd::shut_outs` takes the first import's `host update` for a decision since the loss. `lost_parts` allows for an earlier export only when it compares keys. By the code, eligibility is dropped in the same way.

**Fix.** Before it gives an update again, the import notes in the log which lost entry that repeats. A later import starts from the last such record, for every part of it. The records alone cannot show this, since an operator may have given the same update since the loss.

**Cost.** The note is a command of its own, and so needs an approval. It is kept with a native service, so a fleet that has none enrolled still keeps the earlier record.

**Test.** [`later_export_keeps_an_old_address.py`](../../testing/known-bugs/cases/upgrades/later_export_keeps_an_old_address.py).
