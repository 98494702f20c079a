# `cordon host leave` took the last copy of the old log

Ids: storage-4, operator-12. Fixed.

**How it showed.** Three of four archivists were dead, and the operator removed the live one, without `--force`. The command returned 0 at once, and afterwards no host had entry 2.

**Cause.** The command waited only if f+1 hosts said that they were copying, so a silent host counted as having a copy. It did not wait after the removal, and `cordon approve` did not wait at all.

**Fix.** Members now [hold the whole log](old-log-on-archivists.md). Before a removal, and again before it returns, the command waits for 2f+1 members to say that they are current, vote, and lack no block,
evidence or module. `cordon approve` uses the same routine, and has `--force` too.

**Test.** `testing/known-bugs/cases/operators/leave_waits_for_copies.py`. It fails without the fix.

**Cost.** Each removal asks the members twice. With f members down, removing a member waits until its successor has copied the evidence, and fails after 90 s if that takes longer.
