# A dropped connection kills or hangs its server

Ids: undo-19, undo-40. Fixed.

**Found by** an independent test of containment, and an independent test of the core.

**How it showed.** A reply by `dprintf` raised SIGPIPE. A loop on `feof` never ended.

**Cause.** Only the stand-ins guarded writes, and reads failed for ever.

**The fix.** From the first drop, a server that leaves SIGPIPE alone has a handler, which ignores only writes to dropped connections. Only the first read fails, and later ones find the end of the stream.

**Test.** `printing_to_a_dropped_client_only_fails`, `a_loop_that_waits_for_the_end_of_its_stream_gets_it`, in `containment/calls.c`.
