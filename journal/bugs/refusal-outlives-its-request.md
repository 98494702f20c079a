# A failed allocation reaches other requests

Ids: undo-23, undo-30, undo-79. Fixed.

**Found by** an independent test of containment.

**How it showed.** Ten acknowledged `SET`s around an attack were lost as out of memory. A worker thread's later `exit(0)` became status 86, with nothing saved.

**Cause.** The allocation's whole site was refused, and only a socket's read forgot the refusal.

**The fix.** One numbered allocation is refused, and that is taken back if the fault recurs or the program gives up. Any wait forgets it, and `exit(0)` always goes ahead. A later attack found that an uncaught `std::bad_alloc` aborted unreported, so that now ends the worker with status 86.

**What is left.** The first script of undo-30 still fails, in another way. No other client's allocation is refused, but its server queues and answers the attack before it runs it, so the worker now ends, and loses its keys. That is [contain-1](stopped-attack-ends-worker.md). In 0.2.0 that worker stayed up.

**Test.** Four scenes of `containment/remedies.c`, and one of `objects.cpp`.
