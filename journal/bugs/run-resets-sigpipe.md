# `cordon run` un-ignored SIGPIPE, so a client that left killed the server

Ids: clients-1. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** systemd starts a service with SIGPIPE ignored. A server that relied on that died under `cordon run` when a client left early.

**Cause.** Rust ignores SIGPIPE before `main`, and `Command::exec` sets it to the default. Neither keeps what the parent chose.

**Fix.** A constructor notes the disposition, and the last step before the execution restores it.

**Test.** `a_server_ignores_just_the_signals_that_its_parent_did`, in `crates/tools/cordon/tests/sidecar`.
