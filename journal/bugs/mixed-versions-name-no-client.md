# Attacks lose their client if a server and its sidecar are of different versions

Ids: clients-67. Open.

**Found by** an independent test of the fixes to arming.

**How it showed.** A sidecar of 0.2.0 named no client for a newer server. A newer sidecar named only the last attack of each batch for a server of 0.2.0.

**Cause.** The two versions keep clients in different places of the mailbox, and 0.2.0 keeps only the latest, which is [not certain for the others](records-name-the-wrong-client.md).

**Left to try.** Compiling the server again, and restarting it, ends both. A new server could also fill in the old place.

**Test.** It has none.
