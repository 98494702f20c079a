# A host that was moved goes back to its old address

Ids: operator-18. Open.

**How it shows.** At the fourth update after the move, the host listened at its first address again, and missed a new signature. A restart did not help.

**Cause.** `cordon join` always writes `listen`, and the agent overrides that only while the address is among the host's last four records.

**The fix to try.** Have `cordon join` record its address as a hint for the first start, and write `listen` only for `--listen`.

**Test.** [`moved_host_goes_back.py`](../testing/known-bugs/cases/moved_host_goes_back.py). Run `testing/known-bugs/run operator-18`.
