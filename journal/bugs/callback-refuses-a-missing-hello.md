# A callback that refuses old TLS clients hides attacks

Ids: verdict-131. Fixed.

**Found by** an independent attack on the last fixes to replays.

**How it showed.** A server's callback refused any hello without `supported_versions`. A plain overflow from a client that named no server got no signature. Release 0.2.0 signed it.

**Cause.** A regression from [calling the callbacks](skipped-tls-callbacks.md). A replay has no hello, so the callback refuses, and with no recorded name the replay gives up.

**Fix.** That part of the earlier fix is undone, and a replay does not call the callback for the hello. A part of [verdict-93](skipped-tls-callbacks.md) is therefore open again.

**Test.** The case `callback_refuses_an_empty_hello.py`.
