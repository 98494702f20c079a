# After a lost end of the log, an override lifts another bug

Ids: tools-134. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A host overrode an entry that was then given up. The next signature got the same number, and that host allowed its exploit. The status lists the host as overridden, as it did before. The guide's steps keep `keys/override.toml`, and giving the override again only adds to it.

**Cause.** An override holds only the entry's number, and not its signature.

**Fix.** `keys/override-bugs.toml` notes the service and the bug of each overridden entry, and the guard goes by those. `cordon override` writes it. At its start, the agent adds any entry that an older version saved, or that was given while the agent was down or behind. Until then such an entry goes by its number.

A new key in `override.toml` was rejected, because an older agent would refuse to start on it. The notes have [since moved](override-cleared-by-the-release.md) into comments in that file.

**Test.** [`override_after_a_lost_end.py`](../../testing/known-bugs/cases/upgrades/override_after_a_lost_end.py).
