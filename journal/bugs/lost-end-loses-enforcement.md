# After a lost end of the log, an import leaves enforced signatures only observed

Ids: tools-131. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A fleet tried new signatures on one host first, with `observe --new --except`. The lost end had enforced one everywhere, with `off --entry`. The import succeeded, and the exploit passed on every other host. So did that of an observed bug which the lost end had revoked, allowed and signed again. The status lists both as gaps. The first also happens when a retired service is enrolled again, to a bug that only its second build has.

**Cause.** `give_again` leaves a topic to the rest of the import if the restored log has no word on it. But `Observing::carry` takes any signature that the export enforces to be right as it is, whatever `observe --new` makes of it. In the second case, a revocation ended the observation, and the lost end has no word on that topic at all.

**Fix.** [One rule](../decisions/carrying-a-standing.md#observations) now carries every observation. A signature that the export enforces by its entry, or because it is older than `observe --new`, is enforced here too. A lost revocation also counts as a word on its signature's observation.

**Test.** [`lost_end_loses_enforcement.py`](../../testing/known-bugs/cases/upgrades/lost_end_loses_enforcement.py).
