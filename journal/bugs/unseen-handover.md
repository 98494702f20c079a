# A member attested its height after it had precommitted a handover

Ids: committee-13. Fixed.

**How it showed.** A `Replace` entry gave the last open seat back to its holder, which completed a handover. A member that was locked on that block still attested its height.

**Cause.** The member had a rule of its own for what a handover is, which looked only for acceptances.

**Fix.** It asks the ledger (`Chain::successor`), as a vote does.

**Test.** `a_member_that_has_precommitted_any_handover_gives_no_attestation`, in `crates/protocol/host/tests/host/unseen_handover.rs`.

**Cost.** The batch is applied to a copy of the state once more for each lock.
