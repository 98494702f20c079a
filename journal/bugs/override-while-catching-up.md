# A host that was told to allow everything refused everything after a restart

Ids: agent-8. Fixed.

**How it showed.** With the committee paused, a restarted host answered 503 to every check, though it had `cordon override --everything` or `observe_only = true`.

**Cause.** Every `allow` of a host that was not ready became `catching_up`, whatever its overrides.

**Fix.** Last of all, `catching_up` becomes `allow` if a local override covers the service. No log could change that answer.

**Test.** `a_host_with_an_override_allows_requests_before_it_has_caught_up` in `crates/tools/cordon/tests/holding.rs`.

**Cost.** None.
