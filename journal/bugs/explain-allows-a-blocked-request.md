# `explain` allowed a request that was blocked

Ids: tools-6, tools-34. Fixed.

An independent test of the operator's tools found it. It said `allow` for a variant that jumped into another block, and for one that an observed and an enforced signature both covered.

**Cause.** Its sandbox was not told the signatures' names, and it took an observed signature for one that blocks when it matched faults.

**Fix.** It arms its sandbox, and ranks signatures, as the guard does.

**Test.** `testing/known-bugs/cases/operators/explain_agrees_with_guard.py`.
