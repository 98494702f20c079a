# An unfinished upgrade counted as protection

Ids: tools-23. Fixed.

An independent test of the operator's tools found it. With two operators, `approve` enrolled a build and succeeded. Until `upgrade` was run again, that build's servers passed the exploit of a renamed bug, and the status called them protected.

**Cause.** Only `upgrade` handed in the exploits, and nothing showed that it had not.

**Fix.** `approve` hands them in, which needs no seal. The status lists a build that has never been the newest as a gap.

**Test.** `testing/known-bugs/cases/operators/approval_checks_again.py`, and `an_upgrade_is_a_gap_until_its_build_has_been_the_newest`.
