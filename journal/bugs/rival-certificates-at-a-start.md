# A host that started between rival certificates was ready with the shorter

Ids: committee-11. Fixed.

**How it showed.** In the simulator, a traitor gave a wiped host the shorter of two certificates with one number. The host was ready, and allowed the other's bug
for 97 to 134 ms, in 8 of 8 seeds.

**Cause.** An attestation named a certificate only by its number, and a host takes only the first certificate of each number.

**Fix.** An attestation also gives the hash of the certificate's unordered signatures. A host with a rival is not ready
until it has the next certificate, or the members' logs have those signatures. It would not have been enough for the member that sealed both lists to
wait, since that member need not hold the longer certificate.

Two other ways to be ready without a confirmed signature were closed with it. A host took a handover for a later certificate, although it lacked the attested one.
And a member counted another's word that it had inherited nothing, although that was only because of a block that the first lacked.

**Test.** `testing/sim/src/adversary/rival_start.rs`, for an ordinary host and for a member. The simulator's checker now judges every ready host by signatures, and not only by a number.
The other two ways are in `freshness_certificates.rs` and `recovery_query.rs`, among the host's tests.

**Cost.** The wire format changed. An attestation is one byte longer, or 33 while a signature is unordered. A host that starts among rival certificates is ready one certificate later.
