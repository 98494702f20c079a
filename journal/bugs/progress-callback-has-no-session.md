# A callback for progress keeps a TLS server's attacks from being signed

Ids: verdict-200. Fixed.

**Found by** an independent test of the fixes to recordings.

**How it showed.** A server logged `SSL_get_negotiated_group` when each handshake was done. A plain overflow got no signature. Commit 485952e9 does not have this bug.

**Cause.** The replay now calls that callback. Probably the call crashes inside OpenSSL, whose own session is missing.

**Fix.** The replay gives OpenSSL the made-up session before it calls any callback, so OpenSSL's own functions find one.

**Test.** `recordings/progress_callback_names_the_group.py` in `testing/known-bugs/cases`.
