# Coroutines that wait inside `recv` get each other's bytes

Ids: undo-381. Open.

**Found by** an independent test of protected servers.

**How it shows.** A library of coroutines defined `recv`, and yielded in it until all that `MSG_WAITALL` asked for had come. Two legitimate clients each sent a request in two parts. Once the server was armed, the first client's request began with the second's bytes. That needs no attack, and it shows whether the library is linked in or shared. It did not show with `--wrap=recv`, nor on a detector of release 0.2.0.

**Cause.** `cordon_stage_input` in `contain/staging.c` gives every read of a thread the same memory. The stand-in passes that to the program's `recv`, and takes no other read to begin before it returns.

**Test.** `testing/known-bugs/run undo-381` is an expected failure.
