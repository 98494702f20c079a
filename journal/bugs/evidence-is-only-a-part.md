# An upgrade calls a bug fixed if its evidence is only a part of the attack

Ids: tools-37, K17. Open.

An independent test of the operator's tools found the first, and a review the second. A new build renamed a bug and demanded a login. The attack had logged in, but its evidence had not, so the upgrade called the bug fixed. The new servers passed the attack until it was detected again.

**Cause.** A detector's host minimises a recording and keeps no original. A liar can also submit a part first.

**What would fix it.** The host must keep the whole recording, as it does for a trimmed request, and the upgrade must ask for it. We considered calling it a doubt if the replay never reaches the old function. But a fix often returns early or removes that function, so most true fixes would then stop an upgrade. Neither was built.

**Test.** `testing/known-bugs/cases/upgrades/evidence_is_only_a_part.py`.
