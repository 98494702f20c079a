# A seal from before a lost disk can complete a certificate after the member has recovered

Ids: committee-21. Open.

**How it shows.** This is what remains of [committee-19](bug-forgotten-rival.md), and was scripted with four members. A member seals a list whose candidate no other member that it can reach has yet, and loses its disk.
It recovers without that candidate. Two others then get the candidate and seal the same list, which makes a certificate with the old seal. One of those loses its disk too, while the other is cut off.
The next certificates lack the signature, so hosts that take them lack it until the log has it. All this must happen before the signature is ordered, which usually takes a quarter of a second.

**Cause.** A seal stays valid, and nobody that the member can ask knows of this one.

**What has been tried.** Asking the other members covers only lists that they have sealed by then. The member could count as recovering until a quorum has passed every number that it can have sealed, but an idle
fleet makes no certificates, so it would never recover. A fix needs a note beside the keys of the last number sealed, as there is for votes. That puts a second sync before each confirmation, and has not been built.

A prototype made members seal a signature only once 2f+1 of them had said that they held it, as they do for large inputs, and name all that they held in their answers. It cost 40 ms for each confirmation in the simulator,
and stopped the attack with two lost disks. With three in turn a certificate again lacked the signature, because a member's word that it holds a candidate outlasts its disk just as a seal does. So it was left out.

A seal also names a height. A member could therefore count as recovering until a quorum has installed a later block, if it could ask for an empty one. That needs a new kind of entry, and has not been built.

**Test.** `testing/sim/src/adversary/known_bugs/forgotten_seal.rs`, which is expected to fail.
