# A proxy is refused because it runs a program when its back end is down

Ids: verdict-304. Fixed.

**Found by** an independent review of [the refusal of servers that no replay can serve](session-runs-the-server-again.md), which caused it.

**How it showed.** A proxy dials before it reads a client, and runs an alarm program if that fails. `build` said that no attack on it could be signed. Commit 53bc130f built it, and signed its attack.

**Cause.** The build's probe has no back end, so it saw only the path for that failure. A recording has the back end.

**Fix.** A server is not refused if the probe made it dial.

**Test.** `sandbox/proxy_that_raises_an_alarm.py` in `testing/known-bugs/cases`.
