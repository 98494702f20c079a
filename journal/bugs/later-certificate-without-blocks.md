# A host was ready on a later certificate, without the blocks before it

Ids: committee-15. Fixed.

**How it showed.** In the simulator, with seed 1071000009 for 7 seats and 5071002075 for 4. Liars kept blocks from a host that had restarted, and a member gave it the newest certificate.
The host became ready, and allowed a bug that had been confirmed before it started.

**Cause.** Any certificate with a higher number stood in for the attested one. But a certificate leaves out what the log has ordered, and the host lacked those blocks.

**Fix.** A later certificate counts only once the host's log has reached that certificate's height.

**Test.** `a_later_certificate_stands_in_for_an_attested_one_only_with_the_blocks_that_it_follows`, in the host's `freshness_certificates.rs`.

**Cost.** A host that starts during an outbreak may need a few more blocks before it is ready.
