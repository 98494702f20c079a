# A wiped member says that it is whole without the signatures of a rival certificate that it sealed

Ids: committee-19. Open.

**How it showed.** It was found by reading [the fix for committee-17](bug-seal-outlasts-recovery.md), and then scripted with four members. Two certificates have one number, and only a host that is then cut off takes the longer.
A member that sealed both loses its disk, copies the candidates of the shorter, and says that it is whole. Only then does another member turn traitor, so no more than f count as faulty at any time.
The traitor can now complete the next certificate without a confirmed signature.

A host that takes that certificate lacks the signature until a later one, or the log, has it. In the script a correct member still holds the candidate, so nothing is lost for good.

**Cause.** A member that has lost its disk learns of only one certificate with the newest number. Nothing tells it, or the operator, that it sealed a rival with other signatures.

**Fix.** None has been tried. The member could count itself as recovering until it has a certificate with a later number than any that it can have sealed.

**Test.** `testing/sim/src/adversary/known_bugs/forgotten_rival.rs`, which is expected to fail. In its control the members take the longer certificate, and the wiped one waits for both candidates.
