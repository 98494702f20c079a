# The evidence keeps a token without which the fault would only come later

Ids: verdict-300, verdict-305. Fixed.

**Found by** an independent review of [the fix for late overwriting](overwriting-is-late.md), which caused it.

**How it showed.** A server counted its requests, and paused after a wrong token. Two other clients' tokens were in the evidence. Commit 53bc130f overwrote them.

**Cause.** The replays for overwriting ended with their last event. One with a made-up token was then still in the pause, so the token seemed needed.

**Fix.** Replays end early only if the evidence has one sender, and no thread is asleep in the middle of its work. Even then, a word of eight bytes or more stays only after a full replay.

**Cost.** With [the next fix](tagged-word-in-a-binary-read.md), Redis's five bugs took 0.16 to 0.79 s in two runs, against 0.14 to 0.54 s. Evidence with several senders is as slow to overwrite as before.

**The rest** (verdict-305). On one shared connection, a shorter word or binary data still stayed if the server waited on a timer without it. So could a long word, if its trial equalled a shortened one that had failed. Full replays for everything fix that, but took Redis's slowest attack from 0.4 s to 1.1 s. Now each word or byte stays only after a full replay, and only trials of several at once end early. If waiting turns out to matter, those wait too. That attack then takes 0.5 to 0.6 s to minimise, against 0.33 s in the same runs, and OpenSSL's take as long as before.

**Tests.** `recordings/token_that_speeds_the_fault.py` and `recordings/short_token_that_speeds_the_fault.py` in `testing/known-bugs/cases`.
