# One command that waits hid the rest of a Redis session

Ids: servers-1. Fixed.

**How it showed.** `BLPOP none 0.001`, `XREAD BLOCK 1`, `WAIT 1 1` or `CLIENT PAUSE 1` before a confirmed exploit got a plain `allow`, and the exploit reached the server through `--fail closed`.

**Cause.** No time passes in a replay, so the example's client stayed blocked. Redis buffered the rest of the input, and the harness returned as if it had run it all.

**Fix.** The harness ends every wait as its timeout would. A wait that it cannot end uses up the budget, so the session is unchecked.
The example also has a budget of its own now, within which 10,000 `INFO`s, 5,000 `LRANGE`s of a list of 1,000, and 100 `COMMAND DOCS` each replay as clean.

**Test.** `examples/run trial redis` puts each of the four commands before each detected exploit. It needs Debian's sources, so CI does not run it.

**Cost.** A fault in closing a client that is still blocked is no longer seen. With the larger budget, an endless script keeps a worker busy for longer.
