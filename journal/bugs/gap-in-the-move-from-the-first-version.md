# No attack is stopped during the move from 0.1.0

Ids: K32. Open.

A review of the journal found it. Between the proxy's removal and `cordon upgrade`, nothing enforces a service's signatures. [A forced revocation can also miss variants](old-revocation-is-narrowed.md).

**Cause.** The old engine's names mean nothing to a native server, and that engine no longer runs.

**What would fix it.** A native build would have to be enrolled before the hosts are upgraded, which 0.1.0 cannot do. Its hosts cannot replay a native build, so they cannot confirm a signature on one. A new host cannot run the old module, and a name of the old engine stands for a fault in that module only. So no one version can judge both, and a host that guessed the native names would enforce signatures that no committee had confirmed. A fix in place needs the old engine back. That was not tried.

**Two orders that avoid it.** Each was run once on nine hosts and two signatures, with a harness. A client sent attacks and a legitimate request to `check` throughout, in place of the proxy.

| Order | Attacks | What it needs |
|---|---|---|
| Found a second fleet, import the old one's export, and then move the clients | All 808 were blocked | A second agent on each host, and new entry numbers |
| Leave a guarded host on 0.1.0 until the others have run `cordon upgrade` | All 1,899 were blocked meanwhile. None was allowed in the 0.16 s of its own restart | Members and witnesses that guard nothing. The old host gets no new signature until it moves |

Neither closes the gap for a fleet that moves all its hosts at once.

**Test.** `crates/tools/cordon/tests/transcripts/before_to_native.md`, an expected failure. It does not cover the forced revocation.
