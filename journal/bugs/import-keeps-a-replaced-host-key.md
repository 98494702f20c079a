# An import silently keeps a host's replaced keys, after any other update of that host

Ids: tools-153. Fixed.

**Found by** an independent test of the fixes to imports.

**How it shows.** A lost end had `host update --card`. After the loss, an operator gave `host update --eligible false` for that host. The import succeeded and said nothing, and the log still had the replaced keys.

**Cause.** `LostEnd::shut_outs` and `LostEnd::hosts` compare whole records. So a later change of eligibility or address counts as a decision on the keys too.

**Fix.** `LostEnd::lost_parts` compares keys, address and eligibility one by one. The import names each part that only the lost end changed, and exits with 1. It does not merge the two records, since a lost address may be wrong for a machine that was replaced since.

**Test.** [`import_keeps_a_replaced_host_key.py`](../../testing/known-bugs/cases/upgrades/import_keeps_a_replaced_host_key.py).
