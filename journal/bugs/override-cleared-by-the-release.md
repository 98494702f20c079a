# After going back to 0.2.0, an override can lift the wrong bug

Ids: tools-160. Fixed.

**Found by** an independent test of the fixes to overrides.

**How it shows.** A host overrides an entry, goes back to 0.2.0 and clears the override there. The fleet gives up that entry, and the host overrides the bug that gets its number. Once the host is upgraded again, it allows the first bug and blocks the second.

**Cause.** 0.2.0 leaves `keys/override-bugs.toml` as it is. `Overrides::load` matches its notes to `override.toml` by number alone, and cannot tell that the latter has been replaced since.

**Fix.** The notes are comments in `override.toml` itself, so 0.2.0 drops them whenever it saves. The entries then mean what they meant to 0.2.0. The second file, which no release wrote, is gone. An empty or truncated one had also stopped the agent from starting, whereas a damaged note is skipped.

Tying the second file to the first one's time or inode was rejected, because a copy of the key folder would lose its notes. A hash would not do, since the contents are the same here.

**Test.** [`override_cleared_by_the_release.py`](../../testing/known-bugs/cases/upgrades/override_cleared_by_the_release.py).
