# A token's lifetime depended on the operator's clock

Ids: operator-39. Fixed.

**How it showed.** On a machine whose clock was two days ahead, a token for an hour lasted two days. With a clock that was behind, the command printed a token that had expired.

**Cause.** The expiry came from the operator's clock, and members judge it by theirs.

**Fix.** It comes from the members' clocks, like a command's.

**Test.** [`token_from_wrong_clock.py`](../../testing/known-bugs/cases/joins/token_from_wrong_clock.py).

**Cost.** None.
