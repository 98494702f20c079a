# No attack is stopped during the move from 0.1.0

Ids: K32. Open.

A review of the journal found it. Between the proxy's removal and `cordon upgrade`, nothing enforces a service's signatures. [A forced revocation can also miss variants](old-revocation-is-narrowed.md).

**Cause.** The old engine's names mean nothing to a native server, and that engine no longer runs.

**What would fix it.** A native build would have to be enrolled before the hosts are upgraded, which 0.1.0 cannot do. Its hosts cannot replay a native build, so they cannot confirm a signature on one. A new host cannot run the old module, and a name of the old engine stands for a fault in that module only. So no one version can judge both, and a host that guessed the native names would enforce signatures that no committee had confirmed. A fix in place needs the old engine back. That was not tried.

A second fleet should avoid the gap: keep the old one and its proxies running, import its export into a new fleet with the native build, and then move the servers. We have not run that with traffic.

**Test.** `crates/tools/cordon/tests/transcripts/before_to_native.md`, an expected failure. It does not cover the forced revocation.
