# Lying hosts, or a new name, locked an operator out

Ids: operator-21. Fixed.

**How it showed.** With 7 lying ordinary hosts of 12, up to half of a later operator's commands failed. A founding operator who was removed and added under
another name could give none.

**Cause.** The client fixed its operator's number once, from the roster or from the commonest unauthenticated answer.

**Fix.** The client speaks to each host under the number which that host gave, so a liar cuts off only itself. For all other hosts, and for its seals, it takes the number from the log that it has checked.
Keeping whichever number gets an authenticated reply would not do, because a lying host can give one under any number.

**Tests.** [`operator_number_from_liars.py`](../../testing/known-bugs/cases/operators/operator_number_from_liars.py) and [`renamed_operator.py`](../../testing/known-bugs/cases/operators/renamed_operator.py).

**Cost.** None that was measured.
