# A look at a missing certificate ends a replay

Ids: verdict-94, verdict-97. Fixed.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** Attacks got no signature if the server had looked at a back end's certificate, or at a client's that was not recorded. 0.2.0 signed them.

**Cause.** The fix for [the skipped handshake](skipped-tls-handshake.md) gave up at that point.

**Fix.** The replay shows no certificate, and notes a doubt. A fault counts only if it comes again with a stand-in certificate, which costs a second replay.

**Test.** [`large_client_certificate.py`](../../testing/known-bugs/cases/recordings/large_client_certificate.py) and [`back_end_certificate.py`](../../testing/known-bugs/cases/recordings/back_end_certificate.py).
