# A replay skips a handshake's callbacks

Ids: verdict-93. Partly fixed.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** A server set a connection's state in its callback for the name, the hello or the certificate. A harmless `check` crashed the replay, and was signed.

**Cause.** The first was called only with a recorded name, and the others never.

**Fix.** All three are called for every client. A replay has no hello to show them, so if one refuses a client with no recorded name, the replay gives no verdict. With a name, only the name's callback can refuse.

**Test.** [`handshake_callbacks.py`](../../testing/known-bugs/cases/recordings/handshake_callbacks.py).

**Still open.** Calling the callback for the hello, with no hello, [signed harmless requests too](callback-reads-a-missing-hello.md), so that part is undone. Recording the hello, or answering `SSL_client_hello_*` from a stand-in, is left to try. The case `skipped_hello_callback.py` is its expected failure.
