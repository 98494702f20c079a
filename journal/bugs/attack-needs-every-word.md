# An attack that needs many words gets no signature

Ids: verdict-201. Open.

**Found by** an independent test of the fixes to recordings.

**How it shows.** A message of 8,000 words with a checksum was logged as `unreproduced` after 40 s. A binary one of 1 KB took 0.7 to 1.4 s on a loaded machine, in place of 0.1 s. Commit 485952e9 does not have this bug.

**Cause.** The minimiser's last step takes a replay for each word that the fault needs, and reports nothing if time runs out. Binary data takes up to about 500 replays.

**Test.** `recordings/attack_with_a_checksum.py` in `testing/known-bugs/cases`.
