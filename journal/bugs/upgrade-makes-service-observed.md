# An upgrade made an enforcing service observe-only

Ids: tools-52. Fixed.

An independent test of the fixes to upgrades and restores found it. Under 0.2.0, a service was observed, retired and enrolled again, and then enforced a signature. After its next upgrade no host blocked anything.

**Cause.** [The fix for tools-2](import-enforces-observed.md) took any service with one build and no links for an unfinished enrolment.

**Fix.** Only the enrolment of that very build brings back the observation of the service and of its new signatures. So an interrupted `enrol` must be finished by `enrol`.

**Test.** `testing/known-bugs/cases/upgrades/upgrade_keeps_blocking.py`.
