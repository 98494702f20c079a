# A replay skips a handshake's callbacks

Ids: verdict-93. Fixed.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** A server set a connection's state in its callback for the name, the hello or the certificate. A harmless `check` crashed the replay, and was signed.

**Cause.** The first was called only with a recorded name, and the others never.

**Fix.** All three are called for every client. `SSL_client_hello_*` answer from a made-up hello of an ordinary client, with the recorded name and protocol. If the callback for the hello refuses that, the replay goes on, but no later crash counts, since the connection may be half prepared. If the callback for the certificate refuses a client with no recorded name, the replay gives no verdict.

**Tried.** Calling the callback with no hello [signed harmless requests too](callback-reads-a-missing-hello.md).

**Tests.** `handshake_callbacks.py` and `skipped_hello_callback.py` in `testing/known-bugs/cases/recordings`.
