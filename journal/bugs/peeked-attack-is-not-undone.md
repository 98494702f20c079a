# An attack that was peeked at, and then discarded, is not undone

Ids: clients-135. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A server read with `MSG_PEEK`, and then took those bytes off the queue without testing that call's result. A stopped overrun kept its stores, and a null pointer ended the worker.

**Cause.** The second call takes a new checkpoint, so the rewind fails only that one. The program still has the peeked bytes, and runs them again.

**The fix.** The pass marks a `read` or `recv` whose result is unused, and that call keeps the peek's checkpoint. Its requests cannot run again, so a pipelined attack behind a reply runs on or ends the worker. A result that a helper returns to a caller which ignores it is not noticed.

**Test.** [`peeked_attack_is_not_undone.py`](../../testing/known-bugs/cases/servers/peeked_attack_is_not_undone.py).
