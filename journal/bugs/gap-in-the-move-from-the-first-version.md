# No attack is stopped during the move from 0.1.0

Ids: K32. Open.

A review of the journal found it. Between the proxy's removal and `cordon upgrade`, nothing enforces a service's signatures. [A forced revocation can also miss variants](old-revocation-is-narrowed.md).

**Cause.** The old engine's names mean nothing to a native server, and that engine no longer runs.

**What would fix it.** A native build would have to be enrolled before the hosts are upgraded, which 0.1.0 cannot do. It was not tried.

**Test.** None is marked as expected to fail. `crates/tools/cordon/tests/transcripts/to_native.md` shows the `unchecked` verdicts of that time.
