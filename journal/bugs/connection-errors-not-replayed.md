# A bug on a connection's error path gets no signature

Ids: verdict-7. Partly fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** Attacks that reset, leave before the reply, or outwait `SO_RCVTIMEO` were logged as `unreproduced`.

**Cause.** A reset is recorded as a close, a failed write not at all, and a replay ignores time-outs.

**Fix.** A [note](skipped-tls-handshake.md) after the close makes the replay's `read`, `recv` or `recvmsg` fail with `ECONNRESET`.

**Still open.** Failed writes, time-outs, and resets that `readv`, a stream or TLS meets. No fix was tried.

**Tests.** `recordings/reset_is_a_close.py` in `testing/known-bugs/cases`, and the expected failure `read_times_out.py`.
