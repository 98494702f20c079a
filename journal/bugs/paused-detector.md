# A paused detector was never replaced, and counted as protection

Ids: clients-34. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** 55 s after the pause no other server detected, and the status said protected.

**Cause.** A server stood for as long as its sidecar's socket was open.

**Fix.** The sidecar gives a sign of life every 2 s, unless a signal has stopped the server's main process. After 10 s without one, the server neither stands nor counts as a detector. The sign is an empty list of counts, which an older agent accepts. A sidecar that has never sent one is taken to be alive.

**Test.** [`unfit_detector.py`](../../testing/known-bugs/cases/arming/unfit_detector.py).
