# A host was ready on the attested certificate, without the blocks before it

Ids: committee-20. Fixed.

**How it showed.** It was found by reading [the fix for committee-15](later-certificate-without-blocks.md), and then scripted. A quorum has one signature in a certificate, and a block orders it.
One of them takes the next certificate before that block, and attests that. The other attesters are a traitor and a member that lags. The host took that certificate, became ready, and allowed the first bug.

**Cause.** The earlier fix asked for the blocks only if the host's certificate was later than the attested one. But the attested one also leaves out what the log had ordered, and its attester need not have those blocks.

**Fix.** Whenever a member has attested a certificate, the host's log must have reached the height of the host's newest.

**Test.** `an_attested_certificate_counts_only_with_the_blocks_that_it_follows`, in the host's `freshness_certificates.rs`.

**Cost.** A host that starts during an outbreak may need one more block before it is ready. Beyond f, if a certificate outlasts every copy of the block at its height, no host that starts is ready until the log is that long again.
