# An upgrade to a stricter build calls a bug fixed if its evidence was overwritten

Ids: verdict-212. Open.

**Found by** an independent test of the fixes to recordings.

**How it shows.** A new build checked for `HTTP/1.1`, and renamed the function with the bug. The attack had that version, but `cordon upgrade` said that it no longer trips the bug. The new server then passed the same attack. Commit 485952e9 does not have this bug.

**Cause.** The minimiser overwrites each word that the old build's fault does not need, and the new build rejects the made-up word. This widens [an older bug](evidence-is-only-a-part.md) from dropped steps to any word.

**Test.** `upgrades/overwritten_evidence_at_upgrade.py` in `testing/known-bugs/cases`, an expected failure.
