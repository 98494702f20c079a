# A `--request` that did not fit the harness passed every attack in silence

Ids: proxy-9. Fixed.

**How it showed.** With `--fail closed`, `webfront` behind `http-body`, and a service with sessions behind `line`, each got a confirmed attack.

**Cause.** Nothing tied the kind to the harness.

**Fix.** `service.toml` has a key `request`, and the proxy names its kind in each check. On a mismatch, or if the kind would cut a session into separate requests, the request is unchecked (`wrong_kind`).

**Test.** `testing/known-bugs/cases/proxy_wrong_request_kind.py`.

**Cost.** The module's format changed. The key is optional, so that existing services still build. A service that has neither it nor `session` is not protected from this mistake.
