# A callback that reads the client's hello gets harmless requests signed

Ids: verdict-130. Fixed.

**Found by** an independent attack on the last fixes to replays.

**How it showed.** A server's callback read the random bytes of the client's hello. One false detection of a harmless request was signed, and the guard then blocked other harmless requests too. Release 0.2.0 signed nothing.

**Cause.** A regression from [calling the callbacks](skipped-tls-callbacks.md). A replay has no hello, so `SSL_client_hello_get0_random` gives no bytes, which never happens in a real callback. The crash that follows counts as real.

**Fix.** That part of the earlier fix was undone. The callback is now called with [a made-up hello](skipped-tls-callbacks.md).

**Test.** The case `callback_reads_the_hello.py`.
