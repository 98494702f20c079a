# An attack is answered after its handler has waited briefly

Ids: undo-282. Open.

**Found by** an independent test of fixes to the runtime. It is a regression since commit 5aaa1618.

**How it shows.** A handler acknowledges a request, polls its client for 10 ms in case it cancels, and then does the work. A confirmed overrun of an array or a block runs on in an enlarged one. Its client gets the reply, and stays connected. 35448d4e dropped that client.

**Cause.** It is the cost of [the fix for timers](timer-blames-the-only-client.md). A wait that times out after any reply ends the handler, so the next write to that client no longer shows whose the fault was.

**Test.** The case `attack_after_a_short_wait.py`, an expected failure.
