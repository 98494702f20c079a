# A crash that needs a resumed TLS session gets no signature

Ids: verdict-210. Open.

**Found by** an independent test of the fixes to recordings.

**How it shows.** A server set up each client's account in its callback for verification. A resumed session skips that callback, so its request met a null pointer. The crash was logged as `unreproduced`. Commit 485952e9 does not have this bug.

**Cause.** No note says that a session was resumed, and `imitate_verification` calls the callback for every recorded certificate. Without the certificate, one of the two replays still calls it.

**The fix to try.** A note for a resumed session is not enough. A liar could add it to a harmless request for a server that keeps the account in the session, and get that crash signed. The replay would have to run the first handshake too, and resume its session.

**Test.** `recordings/resumed_session_skips_a_callback.py` in `testing/known-bugs/cases`, an expected failure.
