# A web page could read the dashboard by DNS rebinding

Ids: operator-27. Fixed.

**How it showed.** A request with `Host: attacker.example` got the fleet's state. No browser was used.

**Cause.** The dashboard has no login, relies on listening at 127.0.0.1, and does not check `Host`.

**Fix.** The dashboard answers 403 unless `Host` is an IP address or `localhost`.

**Test.** [`dashboard_any_host.py`](../../testing/known-bugs/cases/operators/dashboard_any_host.py). Run `testing/known-bugs/run operator-27`.

**Cost.** It cannot be opened by a DNS name. A reverse proxy in front of it must send an address as `Host`.
