# A victim's password leaves the host if the attack needs many words

Ids: verdict-211. Fixed.

**Found by** an independent test of the fixes to recordings.

**How it showed.** An attacker stored 70 words with a checksum, and another client's request tripped over them. The evidence held that client's password, which the fault did not need. With 10 words it was overwritten. Commit 17390eb8 does not have this bug.

**Cause.** [The limit of 64 needed words](attack-needs-every-word.md) is shared by all senders. Once the attack has used it up, the victim's first needed word, its command, keeps the rest of its read.

**Fix.** If several senders have used up that limit, their words are tried again, with a limit of 64 for each sender. It starts from the latest read: from the earliest, an attack of 20 wordy connections still left the password in. This pass comes last, in the time that binary data has left over, and the fault is reported even if it is cut short. We did not make the first pass count for each sender: that pass must finish, so an attack in many wordy datagrams would get no signature.

**Cost.** Such an attack takes up to about 130 more replays for each wordy sender. One of 20 connections with 150 needed words each was signed after 6.1 s, in place of 2.1 s (debug build, shared machine). A victim's words still stay if time runs out before their turn, or if the fault needs over 64 of that victim's own words. That is part of [an open bug](requests-on-a-shared-connection.md).

**Test.** `recordings/victim_of_a_wordy_attack.py` in `testing/known-bugs/cases`.
