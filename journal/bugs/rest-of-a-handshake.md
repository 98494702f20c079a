# A replayed handshake lacks a chain, a session's id and two callbacks

Ids: verdict-160. Fixed.

**Found by** an independent reading of the sandbox, and then a case on real processes.

**How it showed.** A harmless request crashed the replay if the server used its client's issuer or its session's id, or prepared the connection in its callback for verification or for progress. A real null pointer behind those got no signature.

**Cause.** The client's certificate stood for its whole chain, the session was empty, and those callbacks were never called.

**Fix.** OpenSSL builds the chain from the recorded certificate and the build's trusted ones. The session has an id, a key, a version and a name. The callbacks are called. Where the replay cannot give what a real handshake would, no later crash counts: if the chain is incomplete, if a callback refuses, or if the server asks for keying material or a `Finished` message.

**Cost.** A real crash after one of those gets no signature. Adding intermediate certificates to the server's trusted ones completes the chain.

**Test.** `recordings/rest_of_a_handshake.py` in `testing/known-bugs/cases`. It also shows that evidence has no client's certificate unless the fault needs it.
