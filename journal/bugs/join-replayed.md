# A stranger replayed a request to join

Ids: operator-15. Fixed.

**How it showed.** With no key and no token, a stranger moved a host back to an address that it had left, and enrolled a removed host with its old keys.

**Cause.** Each run sealed a request with a new nonce, and only granted requests were remembered. The query is not encrypted, and its flag `submit` is not sealed.

**Fix.** No request enrols an identity that has been given up. A move names an entry that its host knew the log to have, and is void once that host's record has changed at a later one.
The entry comes from the host's own log or from the token. A number that other hosts supplied could be of the future, and would keep the request good for too long.

**Tests.** `a_request_that_was_never_granted_is_void_once_its_host_has_changed_or_left`, and [`join_replayed.py`](../../testing/known-bugs/cases/joins/join_replayed.py).

**Cost.** The formats of a request and of a token change. A host whose log and token are both older than the last change of its record needs a new token to move.

**An abandoned move.** A move that was interrupted could still be granted after `cordon join` had succeeded with the old address, since that run wrote nothing to the log.
The host now saves each request before it sends it. The next run names the abandoned ones, and succeeds only once its own log shows a later change of the record, which makes them void.
[`interrupted_move.py`](../../testing/known-bugs/cases/joins/interrupted_move.py) and `a_host_that_stays_where_it_is_can_make_an_abandoned_move_void` test this.
That run needs a live token and spends a use, even if the earlier request was refused. A request and `/v1/status` each gain a field.
A founder's original command cannot write to the log, and still succeeded. It now fails while there is an abandoned move, which [`interrupted_move_of_founder.py`](../../testing/known-bugs/cases/joins/interrupted_move_of_founder.py) tests.
A run that found the keys but no `agent.toml` overlooked such a move too. It now cancels the move, or fails.

**What is not a bug.** Until a `cordon join` has succeeded, an interrupted one may still take effect while its token is live. No host can tell a stranger's copy from a datagram that was delayed.
