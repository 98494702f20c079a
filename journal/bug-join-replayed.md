# A stranger replays a request to join

Ids: operator-15. Open.

**How it shows.** With no key and no token, a stranger moved a host back to an address that it had left, and enrolled a removed host with its old keys.

**Cause.** Each run seals a request with a new nonce, and only granted requests are remembered. The query is not encrypted, and its flag `submit` is not sealed.

**The fix to try.** Refuse an identity that has been given up. Have a move name the address that it moves from, and the count of the host's changes. Ask without
a sealed request first.

**Test.** [`join_replayed.py`](../testing/known-bugs/cases/join_replayed.py). Run `testing/known-bugs/run operator-15`.
