# A request that shares the attack's line leaves the host

Ids: verdict-207. Fixed.

**Found by** an independent test of the fixes to recordings.

**How it showed.** A server split one line into requests at semicolons. The evidence held the password of a login that came before the attack.

**Cause.** `is_one_request` took a lone line or datagram for the attack alone, so the minimiser overwrote none of its words.

**Fix.** The exception is gone.

**Cost.** The simplest attacks take a few more replays, and their evidence has made-up words too, which [a stricter build may reject](overwritten-evidence-at-upgrade.md). In one trial, dnsmasq's three bugs were armed everywhere in 38 to 50 ms.

**Test.** `recordings/requests_on_one_line.py` in `testing/known-bugs/cases`.
