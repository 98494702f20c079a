# A traitor could keep a host that held a rival certificate from becoming ready

Ids: committee-16. Fixed.

**How it showed.** It was found by reading [the fix for rival certificates](rival-certificates-at-a-start.md). In a test, a member put a traitor's attestation in a freshness certificate
although it named the hash of signatures that the log already had.

**Cause.** The traitor attested an earlier height, at which that hash was right for the member's certificate. A host that holds a rival can never match it.
No further certificate need come once the log has the signatures of both, so a traitor that always answered first could keep such a host waiting until the next outbreak.

**Fix.** Once its log has all of its newest certificate, a member gathers no attestation that gives a hash for that certificate.

**Test.** `a_traitors_hash_of_signatures_that_have_been_ordered_is_left_out_of_a_round`, in the host's `freshness_certificates.rs`.

**Cost.** A correct member that is one block behind is asked again, which takes another round trip.
