# `CordonPaused` ended early, and `CordonBlockingMuch` paged falsely

Ids: clients-26, clients-27. Fixed.

An independent test of the clients and connectors found it. The first was resolved when the last member went down. The second fired after one call of `check` for a service whose servers stopped attacks.

**Cause.** The first counted only members that were scraped. The second divided the servers' blocks by the guard's checks.

**Fix.** The first also fires if no member is scraped. The second, and its panel, leave out services with running servers, which have `CordonStoppingMuch`.

**Test.** `crates/tools/cordon/tests/transcripts/monitoring.md`.
