# An attacker is answered if its read was timed with `select`

Ids: clients-133. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A server on Debian's cpp-httplib answered 200 to each of 30 confirmed overruns. A small server did so if a helper called `select` on its one client before reading, and the request could not be undone. The overrun ran in an enlarged array, and its record named no client. With `poll` the attacker was dropped and named.

**Cause.** `before_select` takes every `select` for an event loop, where `before_poll` needs more than one descriptor. So the helper's return ends the handler, and the request has no owner.

**The fix.** A `select` whose sets hold one connection and nothing else is part of a handler.

**Test.** [`select_forgets_the_client.py`](../../testing/known-bugs/cases/servers/select_forgets_the_client.py).
