# An agent with an empty `data` ignored its override

Ids: clients-22. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** A server that had obeyed `--everything` blocked again, and giving the override again lifted nothing.

**Cause.** The table for a service that the log lacked was a default one, with no override.

**Fix.** That table carries the override too.

**Test.** [`override_while_catching_up.py`](../../testing/known-bugs/cases/arming/override_while_catching_up.py).
