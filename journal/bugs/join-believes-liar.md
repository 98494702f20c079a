# `cordon join` believed one lying host that a move had happened

Ids: operator-20. Fixed.

**How it showed.** The token had been withdrawn, and the honest hosts refused. One host answered that the mover was enrolled. The command exited with 0 and
rewrote `agent.toml`, and after its restart the host stayed at `catching_up`.

**Cause.** A move never read the log, and one such answer was preferred to any number of refusals.

**Fix.** The command succeeds only once the host's own log is current and has the address. It asks the agent if that is running, and otherwise runs the host itself for a moment, at the new address.
If the log does not bear the answer out, it goes on without the hosts that gave it.

**Tests.** [`join_believes_liar.py`](../../testing/known-bugs/cases/joins/join_believes_liar.py), and [`join_moves_stopped_host.py`](../../testing/known-bugs/cases/joins/join_moves_stopped_host.py) for the moves that must still work.

**Cost.** On a host that has joined, `cordon join` now needs the committee to answer, and must be run as the agent's user. An agent that cannot be reached at the new address must be stopped first.
A liar can delay the command by 30 s. `/v1/status` has the new field `address`.
