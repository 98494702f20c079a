# After going back to 0.2.0, an override can lift the wrong bug

Ids: tools-160. Open.

**Found by** an independent test of the fixes to overrides.

**How it shows.** A host overrides an entry, goes back to 0.2.0 and clears the override there. The fleet gives up that entry, and the host overrides the bug that gets its number. Once the host is upgraded again, it allows the first bug and blocks the second.

**Cause.** 0.2.0 leaves `keys/override-bugs.toml` as it is. `Overrides::load` matches its notes to `override.toml` by number alone, and cannot tell that the latter has been replaced since.

**Test.** [`override_cleared_by_the_release.py`](../../testing/known-bugs/cases/upgrades/override_cleared_by_the_release.py), an expected failure.
