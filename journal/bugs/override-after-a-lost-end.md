# After a lost end of the log, an override lifts another bug

Ids: tools-134. Open.

**Found by** an independent test of the operator's tools.

**How it showed.** A host overrode an entry that was then given up. The next signature got the same number, and that host allowed its exploit. The status lists the host as overridden, as it did before. The guide's steps keep `keys/override.toml`, and giving the override again only adds to it.

**Cause.** An override holds only the entry's number, and not its signature.

**Test.** [`override_after_a_lost_end.py`](../../testing/known-bugs/cases/upgrades/override_after_a_lost_end.py).
