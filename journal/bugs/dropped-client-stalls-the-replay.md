# An attack just after a stopped one gets no signature

Ids: verdict-98. Fixed.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** On a server that takes one client at a time, an attack over two connections was not signed just after a stopped attack.

**Cause.** The dropped connection had no close in the recording, so the replayed server waited for it.

**Fix.** The transcript closes the connection where its withdrawn input was.

**Test.** `recordings/after_a_dropped_client.py` in `testing/known-bugs/cases`.
