# A crafted draft could rewrite the approver's terminal

Ids: operator-42. Fixed.

**How it showed.** An enrolment that was made by hand had a name with a mark that reverses the text, and `approve --show` printed it. A name with an escape code could be approved, and `cordon log` and `status` print names as they are.

**Cause.** Only the drafter's program checked a service's name, and `--show` replaced only control characters.

**Fix.** The ledger checks the name, and `--show` prints only ASCII.

**Test.** [`crafted_draft.py`](../../testing/known-bugs/cases/operators/crafted_draft.py).

**Cost.** None.
