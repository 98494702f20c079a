# `cordon host update --card` took the committee's quorum away

Ids: operator-47. Fixed.

**How it showed.** One member of four was down, and another was given a card whose keys it did not have. The command succeeded at once. Two members were left that could vote, so no command could undo it.

**Cause.** The command waited for the other members before it changed a member's address, but not before it changed its keys, which can cut it off in the same way.

**Fix.** It waits for 2f+1 other members in both cases.

**Test.** [`new_card_keeps_quorum.py`](../../testing/known-bugs/cases/operators/new_card_keeps_quorum.py).

**Cost.** While f other members are down, renewing a member's keys needs `--force`, even if its agent has the new ones.
