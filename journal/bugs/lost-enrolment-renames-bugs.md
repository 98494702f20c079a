# An import drops a lost end's decisions if that end enrolled a build that renames their bugs

Ids: tools-410. Fixed.

**Found by** random commands against a model, whose lost ends also retire, enrol and upgrade the service. It fits an earlier lead, in which such a model lost a revocation with two seeds. That model's script is lost.

**How it showed.** A lost end retired the service, enrolled a build that renames its bugs, revoked one and allowed another. The import exited with 0. The first bug stayed blocked, or the second could not be signed. Fleets that 0.2.0 and 0.3.0 had founded did the same.

**Causes.** A lost word went by the name that its bug had after the enrolment, which this log did not know. And the export still had the bug's signature from before the retirement, which counted against the later revocation.

**Fix.** The import [follows each bug by its evidence](../decisions/one-name-for-a-bug.md). An export's entry from before a retirement no longer stands against what followed it. A lost `revoke` and `allow` also lift a signature that a second enrolment here has given another entry.

**Test.** [`lost_enrolment_renames_bugs.py`](../../testing/known-bugs/cases/upgrades/lost_enrolment_renames_bugs.py).
