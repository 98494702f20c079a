# A request before an import or an enrolment undid a revocation

Ids: tools-9, tools-20. Fixed.

An independent test of the operator's tools found it. A detector got the revoked bug signed before the command had barred it. The command succeeded, and the legitimate requests stayed blocked.

**Cause.** Any signature here counted as a later decision, though no operator had made it. `enrol` also waited for every host between the enrolment and its bars.

**Fix.** A revocation that is being carried over revokes such a signature, and any variant that it covers, unless an operator of this fleet has allowed the bug. `enrol` replays first, and bars at once. Requests are still blocked between the detection and the command. This first missed [a request during the command](request-during-import.md).

**Test.** `testing/known-bugs/cases/upgrades/restore_keeps_lifts.py`.
