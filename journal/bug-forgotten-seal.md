# A seal from before a lost disk can complete a certificate after the member has recovered

Ids: committee-21. Open.

**How it shows.** This is what remains of [committee-19](bug-forgotten-rival.md), and was scripted with four members. A member seals a list whose candidate no other member that it can reach has yet, and loses its disk.
It recovers without that candidate. Two others then get the candidate and seal the same list, which makes a certificate with the old seal. One of those loses its disk too, while the other is cut off.
The next certificates lack the signature, so hosts that take them lack it until the log has it. All this must happen before the signature is ordered, which usually takes a quarter of a second.

**Cause.** A seal stays valid, and nobody that the member can ask knows of this one.

**What has been tried.** Asking the other members covers only lists that they have sealed by then. The member could count as recovering until a quorum has passed every number that it can have sealed, but an idle
fleet makes no certificates, so it would never recover. A fix needs a note beside the keys of the last number sealed, as there is for votes. That puts a second sync before each confirmation, and has not been built.

**Test.** `testing/sim/src/adversary/known_bugs/forgotten_seal.rs`, which is expected to fail.
