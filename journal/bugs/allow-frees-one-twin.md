# After a second enrolment, `allow` frees only one of a bug's entries

Ids: tools-241. Fixed.

**Found by** an independent test of the fixes to imports and second enrolments.

**How it showed.** Two variants of a bug had an entry each, and were revoked. The service was retired and enrolled again. `cordon allow` of one succeeded, but the other's revocation still covered both, so neither could be signed.

**Cause.** The command looked for an entry's twins only among signatures. After an import or a second enrolment, a revocation is a bar.

**Fix.** It looks among the bars too.

**Test.** [`allow_frees_one_twin.py`](../../testing/known-bugs/cases/upgrades/allow_frees_one_twin.py).
