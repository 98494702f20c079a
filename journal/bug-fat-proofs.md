# One traitor makes a member hold hundreds of megabytes

Ids: committee-6. Open.

**How it shows.** Two traitors paused a member's replays, and sent proofs with an empty input and 62,000 reports. The member grew from 14 MB by up to 214 MB. By
the limits, each traitor can hold 64 such proofs.

**Cause.** A proof is queued before its reporters are checked, and the queue counts only its input.

**The fix to try.** Check the reporters first, as for any other candidate. Better, refuse too many reports when a candidate is decoded.

**Test.** `crates/protocol/host/tests/host/known_bugs/fat_proofs.rs`.
