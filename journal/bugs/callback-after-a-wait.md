# An attack is answered if its request has waited, and then allocated in a callback

Ids: undo-421. Open.

**Found by** an independent test of fixes to the runtime.

**How it shows.** A request calls `poll`, and then an unchecked library whose callback allocates memory. Later it trips a signed overrun. Its client gets the usual reply, and stays connected. Without the `poll` it is dropped. Release 0.2.0 and commit 97854cde answer it either way.

**Cause.** After a wait, a callback's return ends the client's handler, since the library [may be an event loop](librarys-loop-blames-its-client.md). So the fault belongs to no client.

**Untried.** Count only the waits that the library itself makes, and not those of compiled code.

**Test.** `testing/known-bugs/run undo-421`, an expected failure.
