# A number that a bug had before an `allow` is refused

Ids: tools-411. Fixed.

**Found by** `restores_against_a_model.py`, with seeds 10 and 19.

**How it showed.** A bug was allowed and signed again. `revoke` and `observe --entry` refused its earlier number with "that entry is not a signature in force", and changed nothing.

**Causes.** The log's state forgets an entry once its signature is ordered again, and only a bar's number was looked up in the entries. And no link leads to a bar that was allowed before a retirement, if the next build renames its bug.

**Fix.** Every number is looked up in the entries. For such a bar, the evidence of the present signatures is replayed on the bar's build. The command is still refused if nobody has that build any more.

**Test.** [`old_number_of_an_allowed_bug.py`](../../testing/known-bugs/cases/upgrades/old_number_of_an_allowed_bug.py).
