# An override did not help a proxy that did not fit its service

Ids: agent-24. Fixed.

**How it showed.** With `--fail closed`, a proxy whose `--request` or name was not the service's refused every request, even after `cordon override --everything` or `cordon observe`. An upgrade that changes `request` or `session` brings that about.
A host that was still compiling a new build also answered 503 for a service that only observed.

**Cause.** Those answers were given before the guard had looked at the override or the mode.

**Fix.** The refusals `wrong_kind`, `no_sessions` and `unknown_service` now say `observe_only` if the host would block nothing of that service. The proxy then passes the request, and still logs and counts it as unchecked, so that a trial shows the mistake.
A service that only observes needs no module for an `allow`.

**Test.** `override_and_wrong_kind.py` and `observed_without_module.py` in `testing/known-bugs/cases`.

**Cost.** One more field in those three replies.
