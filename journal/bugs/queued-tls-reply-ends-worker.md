# A pipelined overrun ends a TLS server that queues its own output

Ids: undo-135. Fixed.

**Found by** an independent test of [the search behind encrypted replies](sent-reply-is-failed.md). It is a regression since commit 485952e9.

**How it shows.** A server's own `BIO` puts encrypted bytes in a queue, which the server then writes to the socket. A heap overrun behind two answered requests ends the worker. It used to run on, and its client was dropped.

**Cause.** By reading, the log now stays open across `SSL_write`, whose callback stores with the log paused. A repeated run skips that call, so the queue holds other bytes than were sent. The search finds a different reply, and can then only end the worker.

**The fix.** The log stays open across `SSL_write` only if `SSL_get_wfd` gives the client's socket. A `BIO` that queues, and yet gives that descriptor, is not recognised. That was not tried.

**Test.** `testing/known-bugs/run undo-135`.
