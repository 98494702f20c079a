# A volatile store to shared memory keeps an attack from being undone

Ids: undo-101. Fixed.

**Found by** an independent attack on the runtime's fixes.

**How it showed.** Each transfer first marked its worker as busy, on a scoreboard in a shared mapping. An attack behind that mark was not undone, though no other process had the mapping.

**Cause.** A regression from [the fix for equal stores](equal-atomic-store-is-lost.md). An atomic or volatile store to shared memory commits, because another process's equal store cannot be seen.

**The fix.** An anonymous mapping counts as shared only from the next fork, which gives up every thread's checkpoint. [A fork in assembly](fork-in-assembly.md) is noticed just before a rewind.

Where another process may have the mapping, the store still commits, since [that process may have seen it](unlocked-store-is-undone.md). A worker that ends for that reason is a case of [contain-1](stopped-attack-ends-worker.md). We rejected a table that forked workers share: a dormant sibling would not report to it.

**Tests.** `testing/known-bugs/cases/servers/scoreboard_ends_the_worker.py`, and `an_anonymous_mapping_is_not_shared_before_a_fork` in `containment/sightings.c`.
