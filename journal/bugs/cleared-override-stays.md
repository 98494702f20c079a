# A cleared override went on lifting its signature

Ids: clients-3. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** On a host that was catching up, `--entry 1` and then `--clear --entry 2` left both exploits unblocked in its servers.

**Cause.** A provisional table took over every name that the earlier one had overridden, in case the host's log lacked the entry.

**Fix.** It takes over only the names that the host's log lacks. Nothing on the host says which entry such a name has, so it stays lifted until the host catches up, or no entry is overridden.

**Test.** [`override_while_catching_up.py`](../../testing/known-bugs/cases/arming/override_while_catching_up.py).
