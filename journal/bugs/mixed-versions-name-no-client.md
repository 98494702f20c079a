# Attacks lose their client if a server and its sidecar are of different versions

Ids: clients-67. Open.

**Found by** an independent test of the fixes to arming.

**How it showed.** A sidecar of 0.2.0 named no client for a newer server. A newer sidecar named only the last attack of each batch for a server of 0.2.0.

**Cause.** The two versions keep clients in different places of the mailbox, and 0.2.0 keeps only the latest, which is [not certain for the others](records-name-the-wrong-client.md).

**Why it stays.** A server of 0.2.0 has not kept the other clients, so nothing can name them. A new server could fill in the old place, but a sidecar of 0.2.0 would then blame that client for the whole batch, which is the worse bug. Compiling the server again, and restarting it, ends both.

**Test.** `known_bugs` in `crates/native/sidecar/src/mailbox.rs` is an expected failure, on a mailbox that is filled in as 0.2.0 does it. The older sidecar has none.
