# A volatile store to shared memory keeps an attack from being undone

Ids: undo-101. Open.

**Found by** an independent attack on the runtime's fixes.

**How it showed.** Each transfer first marked its worker as busy, on a scoreboard in a shared mapping. An attack behind that mark was not undone, though no other process had the mapping.

**Cause.** A regression from [the fix for equal stores](equal-atomic-store-is-lost.md). An atomic or volatile store to shared memory commits, because another process's equal store cannot be seen.

**Why it is open.** Undoing that fix would lose another process's acknowledged store in silence, which is worse. Not tried: no commit while an anonymous mapping has seen no fork, or keeping the table of stores in memory that forked workers share.

**Test.** `testing/known-bugs/cases/servers/scoreboard_ends_the_worker.py`, an expected failure.
