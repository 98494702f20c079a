# A request that shares the attack's line leaves the host

Ids: verdict-207. Open.

**Found by** an independent test of the fixes to recordings.

**How it shows.** A server split one line into requests at semicolons. The evidence held the password of a login that came before the attack.

**Cause.** `is_one_request` takes a lone line or datagram for the attack alone, so the minimiser overwrites none of its words.

**Fix.** None was tried. Removing that exception should do, but it adds replays to the simplest attacks and changes their evidence.

**Test.** `recordings/requests_on_one_line.py` in `testing/known-bugs/cases`, an expected failure.
