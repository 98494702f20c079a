# `cordon join` believes one lying host that a move has happened

Ids: operator-20. Open.

**How it shows.** The token had been withdrawn, and the honest hosts refused. One host answered that the mover was enrolled. The command exited with 0 and
rewrote `listen`, and after its restart the host stayed at `catching_up`.

**Cause.** A move never reads the log, and one such answer is preferred to any number of refusals.

**The fix to try.** Check the move in a certified log, or in the host's own agent, before writing `agent.toml`.

**Test.** [`join_believes_liar.py`](../testing/known-bugs/cases/join_believes_liar.py). Run `testing/known-bugs/run operator-20`.
