# An import or a second enrolment strands a host of 0.2.0

Ids: tools-240. Fixed.

**Found by** an independent test of the fixes to imports and second enrolments.

**How it showed.** A host of 0.2.0 was down while a retired service with a revocation was enrolled again. It came back, and stayed `catching_up` and unprotected. While such a host answered, that enrolment was refused, and so was an import with an observed entry. Both worked before commit f98464e0.

**Cause.** That commit added the entries `reenrol` and `observe_bug`, and a later one asked the hosts whether they could read them. A host that is down cannot be asked.

**Fix.** The commands go by the log. They use the new entries only if the fleet allows redraws, which no host of 0.2.0 can follow anyway. Any other fleet gets `enrol` and then each `bar`, and has [a hold](../decisions/carrying-a-standing.md) in place of `observe_bug`. Hosts read every log as they did.

| Option | Against it |
|---|---|
| Use the new entries once every host answers as 0.3.0 | A routine command would end the way back to 0.2.0, and strand an operator's older program |
| Hand an observed bug in, and then observe its entry | It blocks legitimate requests until the next approval |

**Cost.** Until its operators run `cordon rotate --allow-redraws`, a fleet that 0.2.0 founded has the two gaps that the new entries close: [a revoked bug can be signed during a second enrolment](revoked-during-a-second-enrolment.md), and [a waiting import has new signatures only observed](import-suspends-new-signatures.md).

**Test.** [`release_can_follow_the_log.py`](../../testing/known-bugs/cases/upgrades/release_can_follow_the_log.py). It runs on the sample fleet of 0.2.0, and checks the kinds of entry, since CI has no program of 0.2.0.
