# One liar could make `cordon join` report an address that the log did not have

Ids: operator-50. Fixed.

**How it showed.** A host moved, and lost its `agent.toml`. It then joined with its old address. The correct hosts refused, and one liar said that the request was granted. The command succeeded, and the log kept the other address.

**Cause.** Without that file, the command checked only that its own log had the host's identity. That is enough for new keys alone. [The last fix of operator-15](join-replayed.md) checked more only if there was an abandoned move.

**Fix.** If the keys were there before the run, it goes on as for a host that has joined. It succeeds only once its own log is current and has the address, and it moves the host if need be.

**Test.** `testing/known-bugs/cases/joins/join_believes_a_liar.py`.

**Cost.** A run that finishes an interrupted join now also waits for a freshness certificate, so it needs the committee's quorum.
If it fails there, it has already written `agent.toml`, so that a member which the quorum lacks can still be started. The Ansible role skips the join on a host that has that file, so the command must then be run again by hand.
