# A bug on a connection's error path gets no signature

Ids: verdict-7. Partly fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** Attacks that reset, leave before the reply, or outwait `SO_RCVTIMEO` were logged as `unreproduced`.

**Cause.** A reset is recorded as a close, a failed write not at all, and a replay ignores time-outs.

**Fix.** A [note](skipped-tls-handshake.md) after the close makes the replay's `read`, `readv`, `recv` or `recvmsg` fail with `ECONNRESET`. Those calls and `SSL_read` also obey `SO_RCVTIMEO`, in virtual time.

**Still open.** Failed writes, a time-out that a stream meets, and a reset that a stream or TLS meets. No fix was tried for those. The supervisor takes all that a replay writes, so a failed write needs a note, and a diversion of every `write`.

**Tests.** `recordings/reset_is_a_close.py` and `read_times_out.py` in `testing/known-bugs/cases`, and the expected failure `write_fails.py`.
