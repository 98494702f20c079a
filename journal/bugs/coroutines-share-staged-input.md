# Coroutines that wait inside `recv` get each other's bytes

Ids: undo-381. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A library of coroutines defined `recv`, and yielded in it until all that `MSG_WAITALL` asked for had come. Two legitimate clients each sent a request in two parts. Once the server was armed, the first client's request began with the second's bytes. That needs no attack, and it shows whether the library is linked in or shared. It did not show with `--wrap=recv`, nor on a detector of release 0.2.0.

**Cause.** `cordon_stage_input` in `contain/staging.c` gives every read of a thread the same memory. The stand-in passes that to the program's `recv`, and takes no other read to begin before it returns.

**The fix.** At start-up the runtime finds out whether `read`, `readv`, `recv`, `recvfrom`, `recvmsg` and `recvmmsg` all lead to the C library. If any does not, every such read gets the program's own buffer. A flag for memory that is in use would not have done: the staging memory lies in the log, which the other coroutines go on writing.

**The cost.** It falls on any program with its own function of those names, or a preloaded one. Each further read commits, of a file too, and so such a program has no batches. In an independent test with a preloaded `readv`, a null pointer after a read of a file ended the worker, and an overrun that shared its turn was answered. Commit 97854cde contained both. A rewind also left zeros where the attack was read, so [one read at a time is staged again](foreign-read-leaves-zeros.md).

**Test.** `testing/known-bugs/run undo-381`.
