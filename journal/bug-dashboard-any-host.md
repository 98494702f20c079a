# A web page can read the dashboard by DNS rebinding

Ids: operator-27. Open.

**How it shows.** A request with `Host: attacker.example` got the fleet's state. No browser was used.

**Cause.** The dashboard has no login, relies on listening at 127.0.0.1, and does not check `Host`.

**The fix to try.** Accept only an IP address, `localhost`, or a name that the operator gives.

**Test.** [`dashboard_any_host.py`](../testing/known-bugs/cases/dashboard_any_host.py). Run `testing/known-bugs/run operator-27`.
