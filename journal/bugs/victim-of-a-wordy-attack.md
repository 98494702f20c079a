# A victim's password leaves the host if the attack needs many words

Ids: verdict-211. Open.

**Found by** an independent test of the fixes to recordings.

**How it shows.** An attacker stored 70 words with a checksum, and another client's request tripped over them. The evidence held that client's password, which the fault did not need. With 10 words it was overwritten. Commit 17390eb8 does not have this bug.

**Cause.** [The limit of 64 needed words](attack-needs-every-word.md) is shared by all senders. Once the attack has used it up, the victim's first needed word, its command, keeps the rest of its read.

**Test.** `recordings/victim_of_a_wordy_attack.py` in `testing/known-bugs/cases`, an expected failure.
