# The sidecar made a restart under systemd take 30 s

Ids: clients-11, clients-64. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** With the agent down and one report undelivered, the unit's last process ended 30.0 s after SIGTERM.

**Cause.** The sidecar blocks every signal, and outlives its server to deliver reports.

**Fix.** After SIGTERM it outlives the server by 2 s at most. The same trial now takes 2.1 s. A test of that fix found the same delay for a unit that stops with SIGINT (clients-64), so any signal from outside now counts, except SIGHUP.

**Cost.** A report is lost if its unit is stopped, and no agent takes it in those 2 s.

**Test.** [`sidecar_delays_restart.py`](../../testing/known-bugs/cases/arming/sidecar_delays_restart.py).
