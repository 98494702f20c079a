# A rewind subtracts a count that another thread has collected

Ids: undo-140. Fixed.

**Found by** an independent test of [the wait of a counter's readers](counted-request-ends-worker.md). That wait brings back a part of [an older bug](unlocked-store-is-undone.md).

**How it shows.** A thread collects a counter by exchanging it with zero. An attack adds one, the thread collects it, and the rewind then leaves the counter at -1. With both threads on one core, that takes a few attacks. Just before the wait was added, 400 attacks did not show it.

**Cause.** `commitAndReport` in `undo.cpp` calls `cordon_undo_loaded` before and after an exchange, which cannot be repeated. The addition may come between the first call and the exchange. The second call then waits for the attack's rewind before it counts a sighting, and its result is ignored. By reading, the same holds for a compare-and-swap and for an addition whose result is used.

**Fix.** The second call counts its sighting at once. The older bug's narrow race remains: a whole rewind can still fit between the exchange and that call.

**Test.** `testing/known-bugs/run undo-140`.
