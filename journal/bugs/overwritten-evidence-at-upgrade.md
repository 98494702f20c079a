# An upgrade to a stricter build calls a bug fixed if its evidence was overwritten

Ids: verdict-212. Partly fixed.

**Found by** an independent test of the fixes to recordings.

**How it shows.** A new build checked for `HTTP/1.1`, and renamed the function with the bug. The attack had that version, but `cordon upgrade` said that it no longer trips the bug. The new server then passed the same attack. Commit 485952e9 does not have this bug.

**Cause.** The minimiser overwrites each word that the old build's fault does not need, and the new build rejects the made-up word. This widens [an older bug](evidence-is-only-a-part.md) from dropped steps to any word.

**Fix.** The upgrade stops if the function may have a new name, as for the older bug. The same edits remain.

**Options.** None of these was built.

- The detector's host keeps the original recording and replays it on the new build. That would fix the older bug too. But it needs a new stored format and a new request, and it fails if that host is gone.
- Leave a lone connection's words alone. But a proxy's connection carries [other clients' secrets](requests-on-a-shared-connection.md), and a leak is the worse bug.
- Keep known words, such as `HTTP/1.1`. That would pass the test, but a new build may check any word.
- Call it a doubt whenever overwritten evidence no longer faults. But evidence does not say whether it was overwritten, and most true fixes would then stop an upgrade.

**Test.** `upgrades/overwritten_evidence_at_upgrade.py` in `testing/known-bugs/cases`. The rest has an expected failure beside it, `edited_function_looks_fixed.py`.
