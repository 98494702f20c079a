# A server did not start if its warning could not be written

Ids: clients-12. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** With no agent, and standard error on a full disk, `cordon run` exited with 1.

**Cause.** `eprintln!` panics if the write fails.

**Fix.** The sidecar ignores that failure.

**Test.** `a_server_starts_although_its_warning_cannot_be_written`, in `crates/tools/cordon/tests/sidecar`.
