# A forced override ends when its bug is signed again

Ids: tools-162. Open.

**Found by** an independent test of the fixes to overrides.

**How it shows.** A host that lacks an entry is given `override --entry N --force`, as the refusal advises. The entry arrives, and is lifted. After `revoke`, `allow` and a new detection, the host blocks the bug again, although the manual says that an override stays with its bug.

**Cause.** `Overrides::note_bugs` runs only when the agent starts, and not when the entry arrives. Once the bug is signed again, the log no longer says what the old number stood for.

**Test.** [`forced_override_loses_its_bug.py`](../../testing/known-bugs/cases/upgrades/forced_override_loses_its_bug.py), an expected failure.
