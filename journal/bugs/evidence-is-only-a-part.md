# An upgrade calls a bug fixed if its evidence is only a part of the attack

Ids: tools-37, K17. Partly fixed.

An independent test of the operator's tools found the first, and a review the second. A new build renamed a bug and demanded a login. The attack had logged in, but its evidence had not, so the upgrade called the bug fixed. The new servers passed the attack until it was detected again.

**Cause.** A detector's host minimises a recording and keeps no original. A liar can also submit a part first.

**Fix.** The upgrade stops, and asks for `--lift`, if a real server's bug seems fixed and may only have been renamed. That is so if the evidence still trips it on the newest build, and the new one lacks its function and its object, and has some new function. A true fix that also renames or replaces that function now needs `--lift`, once.

**What is left.** A new line above the bug renames it too, and that line may be the check for a login. So may a liar's part hide a harness's bug. We built the wider rule, which doubts any lost name. It stopped the test's true fix, a check of the length in the same place. Nothing in the evidence tells those two edits apart.

The detector's host could keep the whole recording, and replay it on each new build. That was not built: it would keep other clients' requests for months, and does not help against a liar.

**Test.** `testing/known-bugs/cases/upgrades/evidence_is_only_a_part.py`. The rest has an expected failure beside it, `edited_function_looks_fixed.py`.
