# An import drops what followed an `allow`, if the export's service was enrolled again

Ids: tools-421. Fixed.

**Found by** an independent test of the operator's tools, with random commands against a model.

**How it shows.** Two bugs were revoked and allowed. Both were signed again, one was revoked again, and the service was retired and enrolled. After those entries were lost, the import exited with 0 and said that a later decision held. No host blocked the one exploit, and the other bug could be signed. A later export of another fleet does the same. 0.2.0 loses them even with no second enrolment.

**Cause.** `give` in `lost_end.rs` asks the export's last state for the standing of the bug that the `allow` named. That name is on a retired build, so it has none.

**Fix.** The import [follows each bug by its evidence](../decisions/one-name-for-a-bug.md), and takes its standing from the last enrolment that had it.

**Test.** [`allowed_before_a_lost_enrolment.py`](../../testing/known-bugs/cases/upgrades/allowed_before_a_lost_enrolment.py).
