# A request that `scanf` or a bare `read` brings is never undone

Ids: undo-281. Open.

**Found by** an independent test of fixes to the runtime.

**How it shows.** A server reads its client by `scanf`, or by `syscall(SYS_read, ...)`. A confirmed null pointer ends its worker, as it did at 35448d4e. A client that overruns a stack array gets its answer. With `fscanf(stdin, ...)` the null pointer's client is dropped, and the worker goes on.

**Cause.** Both reads are now recorded, but neither has a stand-in in `undo_effects.cpp`, so neither takes a checkpoint.

**Test.** The case `scanf_has_no_checkpoint.py`, an expected failure.
