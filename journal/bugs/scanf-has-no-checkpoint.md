# A request that `scanf` or a bare `read` brings is never undone

Ids: undo-281. Partly fixed.

**Found by** an independent test of fixes to the runtime.

**How it showed.** A server reads its client by `scanf`, or by `syscall(SYS_read, ...)`. A confirmed null pointer ends its worker, as it did at 35448d4e. A client that overruns a stack array gets its answer. With `fscanf(stdin, ...)` the null pointer's client is dropped, and the worker goes on.

**Cause.** Both reads are recorded, but neither had a stand-in in `undo_effects.cpp`, so neither took a checkpoint.

**The fix.** `scanf` now shares the stand-in of `fscanf`.

**What is left.** A bare read. Nor do `vscanf`, `vfscanf` or an unoptimised `getchar` have a stand-in.

**A failed attempt.** We gave `syscall(SYS_read, ...)` one (the commit "Try a checkpoint at a bare read"). The worker then outlived the null pointer. But a server that also replies and waits by bare calls never seems to finish a request. So a timer's fault dropped an innocent client: `a_loop_of_bare_system_calls_does_not_blame_its_client_for_a_timer`, in `containment/owners.c`. Every bare call that writes, waits, accepts or closes would need a stand-in too, and we did not build those.

**Tests.** `so_does_one_of_standard_input`, in `containment/scans.c`. The case `scanf_has_no_checkpoint.py` asserts the fix, and is an expected failure for the bare read.
