# An attack fails its connection's previous request, and idle clients pin memory

Ids: undo-7, undo-25. Fixed.

**Found by** an independent test of containment.

**How it showed.** A client took a job with a long reply, and attacked 2 s later. The job was handed out twice. With no attack, 100 idle clients held 405 MB of freed memory.

**Cause.** A further read from the same client kept the old checkpoint, even after a reply, and while it blocked.

**The fix.** Input that follows a reply or a signal takes its own checkpoint. A read that would block commits first, unless its request is unanswered, has released no lock with stores under it, and has freed little. Committing before every such read was a wrong guess: a server that reads to the end of the stream then had no checkpoint.

**Test.** `the_next_request_does_not_fail_a_long_reply`, `an_idle_client_pins_no_freed_memory`, in `containment/commits.c`.
