# `cordon approve` reported success for a command that another approval had put in force

Ids: operator-55. Fixed.

**How it showed.** `approved_while_waiting.py`, the test of [operator-46](approved-twice.md), failed once on a busy machine. The second approver's command exited with 0, where it should say that the command has taken effect already.
The command took effect only once.

**Cause.** After reviewing a draft and waiting for the members, the command looked for the draft in its copy of the log. That copy could be as old as the command's start.

**Fix.** It reads the log to its end first. Two approvals that are submitted at the same moment can still both report the one entry.

**Test.** [`approved_during_review.py`](../../testing/known-bugs/cases/operators/approved_during_review.py) holds the command up at that point, and fails without the fix.

**Cost.** One more round trip to the members for each approval.
