# One traitor made a member hold hundreds of megabytes

Ids: committee-6. Fixed.

**How it showed.** Two traitors paused a member's replays, and sent proofs with an empty input and 62,000 reports. The member grew from 14 MB by up to 214 MB. By
the limits, each traitor can hold 64 such proofs.

**Cause.** A proof is queued before its reporters are checked, and the queue counts only its input.

**Fix.** `Intake::on_proof` checks the reporters first, as for any other candidate, so a queued proof has exactly f+1 reports.

**Test.** `a_traitors_proofs_take_bounded_memory`, in `crates/protocol/host/tests/host/fat_proofs.rs`.

**Cost.** None.
