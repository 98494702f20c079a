# Coroutines that wait inside `recv` get each other's bytes

Ids: undo-381. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A library of coroutines defined `recv`, and yielded in it until all that `MSG_WAITALL` asked for had come. Two legitimate clients each sent a request in two parts. Once the server was armed, the first client's request began with the second's bytes. That needs no attack, and it shows whether the library is linked in or shared. It did not show with `--wrap=recv`, nor on a detector of release 0.2.0.

**Cause.** `cordon_stage_input` in `contain/staging.c` gives every read of a thread the same memory. The stand-in passes that to the program's `recv`, and takes no other read to begin before it returns.

**The fix.** At start-up the runtime finds out whether `read`, `readv`, `recv`, `recvfrom`, `recvmsg` and `recvmmsg` all lead to the C library. If any does not, every such read gets the program's own buffer. A flag for memory that is in use would not have done: the staging memory lies in the log, which the other coroutines go on writing.

**The cost.** It falls on any program with its own function of those names, or a preloaded one. A rewind there leaves zeros where the attack was read, in place of the older bytes. Each further read commits, and so such a program has no batches.

**Test.** `testing/known-bugs/run undo-381`.
