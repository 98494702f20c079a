# Attacks lose their client if a server and its sidecar are of different versions

Ids: clients-67. Partly fixed.

**Found by** an independent test of the fixes to arming.

**How it showed.** A sidecar of 0.2.0 named no client for a newer server. A newer sidecar named only the last attack of each batch for a server of 0.2.0.

**Cause.** The two versions keep clients in different places of the mailbox, and 0.2.0 keeps only the latest, which is [not certain for the others](records-name-the-wrong-client.md).

**Fix.** A new server fills in the old place while every stop of a fault has come from one address. It empties the place for good at the first other client or other outcome, since a sidecar of 0.2.0 blames that client for all the counts.

**What is left.** Such a sidecar names nobody once a second address has attacked. A server of 0.2.0 has not kept the earlier clients of a batch, so nothing can name them. Version 0.2.0 named the latest client for all of them, which was wrong. Compiling the server again, and restarting it, ends both.

**Test.** `known_bugs` in `crates/native/sidecar/src/mailbox.rs` is an expected failure, on a mailbox that is filled in as 0.2.0 does it. `a_sidecar_of_the_last_release_is_given_a_client_only_while_that_is_certain` reads the old place, and runs no such sidecar.
