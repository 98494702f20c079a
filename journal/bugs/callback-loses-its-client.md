# An attack is answered if a library has called back into the server before it

Ids: undo-382. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A request called `ftw` or `qsort_r`, whose callback called `malloc`. It then tripped a signed overrun. It was answered, its client stayed connected, and its record named nobody. The client was dropped if the callback allocated nothing. C++ needs no callback of its own: `std::getline` into a string that must grow did it in some builds, since libstdc++ calls the program's copy of `std::string`. Release 0.2.0 does the same.

**Cause.** The allocation takes a checkpoint inside the callback. When that returns to code with no log, `cordon_undo_leave` in `contain/checkpoint.c` takes it for the end of the handler, and forgets the owner.

**The fix.** A checkpoint at an allocation remembers which return was being watched for the owner. A return to unchecked code from a deeper frame still commits, but it no longer ends the handler, and the remembered return is watched again.

**The cost.** The callbacks of a library's event loop then counted as the handler's work too. [The mend for that](librarys-loop-blames-its-client.md) leaves this bug in a request that has called `poll` or the like.

**Tests.** `testing/known-bugs/run undo-382`, and `a_librarys_callback_does_not_end_the_request` and the scene after it, in `containment/owners.c`.
