# A new container could not move its host

Ids: clients-25. Fixed.

An independent test of the clients and connectors found it. A new address needs a new container, which has a new host name, and a host's name cannot change.

**Cause.** The script passed the present host name.

**Fix.** It saves the name at the first join. A host that joined before needs `CORDON_NAME` for a move.

**Test.** `testing/known-bugs/cases/joins/new_container_moves.py`.
