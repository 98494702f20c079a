# Evidence holds a value behind a long tag, or one whose stand-in is slow

Ids: verdict-531, verdict-532. Open.

**Found by** a tester. Each is what the fix of a commoner shape left, and release 0.3.0 has both.

**How it shows.** An attack needs one request from another client, whatever its value is. The evidence has that value whole if it directly follows a command of several letters, or if any stand-in makes the server work for over a second.

**Cause.** Text is overwritten by words, and a word that stays is tried again only without its first letter. A trial that outlasts its second counts as one that lacks the fault.

**Possible fixes.** Try each long word that has stayed in halves. Report nothing if a part stays only on the word of a trial that ran out of time, though an attacker could then keep its attack from being signed.

**Tests.** `secret_behind_a_long_tag.py` and `stand_in_outlasts_its_trial.py`, in `testing/known-bugs/cases/recordings/`.
