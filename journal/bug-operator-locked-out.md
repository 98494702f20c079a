# Lying hosts, or a new name, lock an operator out

Ids: operator-21. Open.

**How it shows.** With 7 lying ordinary hosts of 12, up to half of a later operator's commands failed. A founding operator who was removed and added under
another name could give none.

**Cause.** The client fixes its operator's number once, from the roster or from the commonest unauthenticated answer.

**The fix to try.** Try each number that any host gives, and keep the one that gets an authenticated reply.

**Test.** [`operator_number_from_liars.py`](../testing/known-bugs/cases/operator_number_from_liars.py) and
[`renamed_operator.py`](../testing/known-bugs/cases/renamed_operator.py). Run `testing/known-bugs/run operator-21`.
