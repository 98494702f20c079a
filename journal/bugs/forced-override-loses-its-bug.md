# A forced override ends when its bug is signed again

Ids: tools-162. Fixed.

**Found by** an independent test of the fixes to overrides.

**How it shows.** A host that lacks an entry is given `override --entry N --force`, as the refusal advises. The entry arrives, and is lifted. After `revoke`, `allow` and a new detection, the host blocks the bug again, although the manual says that an override stays with its bug.

**Cause.** `Overrides::note_bugs` runs only when the agent starts, and not when the entry arrives. Once the bug is signed again, the log no longer says what the old number stood for.

**Fix.** The agent notes an entry's bug whenever its log or its override changes, and tries again each second if it cannot write. So `--force` need not ask the agent before it saves, which took 10 s if the agent was paused.

**Test.** [`forced_override_loses_its_bug.py`](../../testing/known-bugs/cases/upgrades/forced_override_loses_its_bug.py). [`forced_override_waits.py`](../../testing/known-bugs/cases/upgrades/forced_override_waits.py) has the paused agent.
