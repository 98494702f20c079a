# A stranger replayed a request to join

Ids: operator-15. Partly fixed.

**How it showed.** With no key and no token, a stranger moved a host back to an address that it had left, and enrolled a removed host with its old keys.

**Cause.** Each run sealed a request with a new nonce, and only granted requests were remembered. The query is not encrypted, and its flag `submit` is not sealed.

**Fix.** No request enrols an identity that has been given up. A move names an entry that its host knew the log to have, and is void once that host's record has changed at a later one.
The entry comes from the host's own log or from the token. A number that other hosts supplied could be of the future, and would keep the request good for too long.

**Tests.** `a_request_that_was_never_granted_is_void_once_its_host_has_changed_or_left`, and [`join_replayed.py`](../testing/known-bugs/cases/join_replayed.py).

**Cost.** The formats of a request and of a token change. A host whose log and token are both older than the last change of its record needs a new token to move.

**Still open.** A join or a move that was interrupted can be granted until the host's record changes or the token ends. That is so even after `cordon join` has succeeded with the old address, since that run writes nothing to the log.
[`interrupted_move.py`](../testing/known-bugs/cases/interrupted_move.py) shows this, and is expected to fail. An expiry in each request would shorten the time, and was not tried.
