# A bug on a connection's error path gets no signature

Ids: verdict-7. Open.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** Attacks that reset, leave before the reply, or outwait `SO_RCVTIMEO` were logged as `unreproduced`.

**Cause.** A reset is recorded as a close, a failed write not at all, and a replay ignores time-outs.

**Fix.** None was tried. A [note](skipped-tls-handshake.md) could tell the replay library to fail the call.

**Test.** `recordings/reset_is_a_close.py` in `testing/known-bugs/cases`.
