# An attack is answered if a library has called back into the server before it

Ids: undo-382. Open.

**Found by** an independent test of protected servers.

**How it shows.** A request called `ftw` or `qsort_r`, whose callback called `malloc`. It then tripped a signed overrun. It was answered, its client stayed connected, and its record named nobody. The client was dropped if the callback allocated nothing. C++ needs no callback of its own: `std::getline` into a string that must grow did it in some builds, since libstdc++ calls the program's copy of `std::string`. Release 0.2.0 does the same.

**Cause.** The allocation takes a checkpoint inside the callback. When that returns to code with no log, `cordon_undo_leave` in `contain/checkpoint.c` takes it for the end of the handler, and forgets the owner.

**Test.** `testing/known-bugs/run undo-382` is an expected failure.
