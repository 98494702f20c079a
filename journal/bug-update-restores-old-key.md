# `cordon host update` brings back a key that was just replaced

Ids: operator-13. Open.

**How it shows.** `host update --card` and `host update --eligible false` were drafted for one host, and approved in order. Members then answered the old key,
and no longer the new one.

**Cause.** The command holds the host's whole record as it was when it was drafted, and nothing checks that this is still current.

**The fix to try.** Have each command name the record that it replaces, or hold only the changes.

**Test.** [`update_restores_old_key.py`](../testing/known-bugs/cases/update_restores_old_key.py). Run `testing/known-bugs/run operator-13`.
