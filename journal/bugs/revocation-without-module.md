# The sidecar undid a revocation while its host lacked the module

Ids: clients-38. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** The host logged the revocation, and its server still blocked after 10 s.

**Cause.** The agent merged the table with the saved one, and still called it provisional. So the sidecar merged it again, and put the signature back.

**Fix.** Once the host has the whole log, a running server gets the agent's merged table as a firm one. A starting server still waits for the module, whose tolerated faults it may need.

**Test.** [`revocation_without_module.py`](../../testing/known-bugs/cases/arming/revocation_without_module.py).
