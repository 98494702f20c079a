# Evidence holds a value behind a long tag, or one whose stand-in is slow

Ids: verdict-531, verdict-532. Fixed.

**Found by** a tester. Each is what the fix of a commoner shape left, and release 0.3.0 has both.

**How it shows.** An attack needs one request from another client, whatever its value is. The evidence has that value whole if it directly follows a command of several letters, or if any stand-in makes the server work for over a second.

**Cause.** Text was overwritten by words, and a word that stayed was tried again only without its first letter. A trial that outlasted its second counted as one that lacked the fault.

**Fix.** Every fourth byte of a word that has stayed is tried by itself, with a stand-in of its own kind, and all its bytes once one of those is spare. Our first probe was always `0`, and a tester showed that a value of only letters then stayed. Nothing is reported if three bytes or more stay on the word of trials that ran out of their budget.

**Cost.** A needed word costs a trial for every four bytes. An attacker can keep its attack from being signed, with a needed word whose stand-ins each take over a second.

**A third shape,** which a real recording of Redis showed: a key stayed in all its places if one copy came in two reads, since the halves were other words. Reads that end inside a word or a line are now played as one, if the fault allows.

**Tests.** `secret_behind_a_long_tag.py` and `stand_in_outlasts_its_trial.py`, in `testing/known-bugs/cases/recordings/`, and two in the replay crate's `searching.rs`.
