# A host that was moved went back to its old address

Ids: operator-18. Fixed.

**How it showed.** At the fourth update after the move, the host listened at its first address again, and missed a new signature. A restart did not help.

**Cause.** `cordon join` always writes `listen`, and the agent overrides that only while the address is among the host's last four records.

**Fix.** `cordon join` writes its address as `joined_at`, and writes `listen` only for `--listen`. The agent uses `joined_at` only while the log has no
address for the host, or one that cannot be bound.

**Test.** [`moved_host_goes_back.py`](../../testing/known-bugs/cases/network/moved_host_goes_back.py). Run `testing/known-bugs/run operator-18`.

**Cost.** A new key in `agent.toml`. A `listen` that the operator sets still gives way to the log only while it is among the host's last four records.
