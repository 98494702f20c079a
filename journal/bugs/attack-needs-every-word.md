# An attack that needs many words gets no signature

Ids: verdict-201, verdict-203. Fixed.

**Found by** an independent test of the fixes to recordings.

**How it showed.** A message of 8,000 words with a checksum was logged as `unreproduced` after 40 s. A binary one of 1 KB took 0.7 to 1.4 s on a loaded machine, in place of 0.1 s. In the Redis example, on a loaded machine, overwriting took up to 321 replays and 7.4 s (verdict-203). Commit 485952e9 does not have this bug.

**Cause.** The minimiser's last step takes a replay for each word that the fault needs, and reports nothing if time runs out. Binary data takes up to about 500 replays.

**Fix.** Once 64 words have had to stay, each further one keeps the other words of one read. Another client's read then gets [a second pass](victim-of-a-wordy-attack.md). Binary data has [a limit of its own](requests-on-a-shared-connection.md). A limit of 0.4 s on the whole step was faster, but let secrets leave. A limit on needed words alone did not help Redis.

**Cost.** [More can stay in a shared connection's reads](requests-on-a-shared-connection.md). An attack that needs several connections to a slow server can still be signed seconds late, or not at all.

**Test.** `recordings/attack_with_a_checksum.py` and `recordings/binary_attack_on_a_slow_server.py` in `testing/known-bugs/cases`.
