# `audit` called evidence missing when its own sandbox could not run

Ids: tools-26. Fixed.

An independent test of the operator's tools found it. Under `ulimit -v`, or with a temporary folder that was full or `noexec`, the audit found no evidence, and the manual advises revoking such a signature.

**Cause.** A replay's error counted as a replay that found nothing.

**Fix.** `audit`, `explain` and `upgrade` say that this machine could not replay, and why.

**Test.** `testing/known-bugs/cases/operators/explain_agrees_with_guard.py`.
