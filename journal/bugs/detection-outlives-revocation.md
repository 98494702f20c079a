# A restart submitted an old detection again after `cordon allow`

Ids: ledger-11. Fixed.

**How it showed.** A signature was ordered, revoked and allowed. A host that started from a later snapshot submitted its first detection again, so the signature would have come back with no new attack.

**Cause.** A start dropped a detection only while its signature was in force, and a host that starts from a snapshot never sees that state.

**Fix.** A detection is also dropped if its signature was ordered above the height at which it was saved. A host that reads every block already did that.

**Test.** `a_detection_that_was_ordered_is_not_submitted_again_after_a_revocation_is_lifted`, among the host's tests.

**Cost.** After a state transfer, a host saves the next input for each open signature again.
