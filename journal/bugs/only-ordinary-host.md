# A fleet's only ordinary host was never isolated

Ids: agent-27. Fixed.

**How it showed.** In a fleet of two hosts and one seat, the host without it heard from nobody. Every larger fleet has at least two ordinary hosts. It said `no_committee` and not `isolated`, so its guard would have gone on giving a plain `allow`.

**Cause.** A host that cannot reach the committee probes a sample of the ordinary hosts. That sample can include the host itself, and its own answer was two thirds of it.

**Fix.** At least one other host must answer.

**Test.** `a_fleets_only_ordinary_host_does_not_vouch_for_itself` in `crates/protocol/host/tests/host/health.rs`.

**Cost.** Such a host is also isolated while the whole committee is down, since it cannot tell the two apart.
