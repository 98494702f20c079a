# A revoked signature comes back during a second enrolment

Ids: record-138. Open.

An independent test of the core found it.

**How it shows.** A service with a revoked signature is retired, and enrolled again. If a detector meets the request before the revocation has been carried over, it is signed, and servers drop it. With one operator that lasts under a second. With two it lasts until they have approved the further drafts. The manual says that enrolling again brings revocations back, and warns of this gap only for an import.

**Cause.** `Enrol` and each `Bar` are separate commands, and the service enforces from the first. [An earlier fix](traffic-overrules-revocation.md) revokes such a signature afterwards, but nothing holds new signatures back until the bars are in.

**Test.** [`revoked_during_a_second_enrolment.py`](../../testing/known-bugs/cases/upgrades/revoked_during_a_second_enrolment.py), an expected failure.
