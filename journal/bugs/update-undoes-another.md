# `cordon host update` undid a change that came while it waited

Ids: operator-38. Fixed.

**How it showed.** A member's move waited for the other members. Meanwhile a second command made the host ineligible, and the move then made it eligible again. New keys would have been undone in the same way.

**Cause.** The new record was built before the wait, but the command was bound to the record as it was after the wait.

**Fix.** It is bound to the record from which it was built, and fails if that has changed.

**Test.** [`update_undoes_another.py`](../../testing/known-bugs/cases/operators/update_undoes_another.py).

**Cost.** Such an update must be given again.
