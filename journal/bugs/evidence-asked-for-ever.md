# A former member asked without end for evidence that it had no right to

Ids: seeds-3. Fixed.

**How it showed.** A former member lacked the evidence for a signature, which was then revoked, allowed and ordered again by a later committee. It went on saying `copying`.

**Cause.** Only the committee that last ordered a signature may fetch its evidence without a seat, but the host kept the signature on its list.

**Fix.** Whenever a signature is ordered, the host decides afresh whether it must keep the evidence.

**Test.** `a_former_member_stops_missing_evidence_that_a_later_committee_has_ordered_again`, among the host's tests.

**Cost.** None.
