# An attack after four or more file transfers gets no signature

Ids: verdict-320. Fixed.

**Found by** trying longer sessions on ProFTPD, after the fix for [shorter ones](attack-after-a-transfer.md).

**How it showed.** An attack after three passive listings was signed. After four, the detector logged `unreproduced`.

**Cause.** In the replays that had the recorded pauses, ProFTPD's listener accepted the session too late. The transfers' connections had by then gone to the main port. A trace suggests that it sleeps after a long step of the clock. The search cuts pauses into short steps only for up to four clients, and each transfer counts as one.

**Fix.** The search's last try is the faulting client with the clients that came after it, and with no pauses, clock or random bytes. The result is thinned like any other. ProFTPD was then signed after 4 and after 16 listings. The try is skipped above 64 clients. On an overloaded machine, vsftpd's sessions of 7 and 16 transfers went unsigned, probably at the search's limit of 10 s. With less load they were signed in 3 s.

**What failed.** Leaving out only the earlier clients passed the small case, but not ProFTPD.

**Test.** `testing/known-bugs/run verdict-320`. Its replay is held up by an earlier client, not by the clock.
