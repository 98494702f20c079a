# A later export does not lift a signature if the first export had no decision

Ids: tools-470. Fixed.

**Found by** the author of a fix to imports, as a limit of [the receipts](../decisions/receipts-for-imports.md). An independent test reproduced it.

**How it shows.** A new fleet imports an export that has two signatures and no operator's decision. The old fleet revokes one, allows its bug, and exports again. That import exits with 0, and the new fleet goes on blocking the bug. It stops blocking if the first export had revoked the other signature. Commit 97854cde does the same. Release 0.2.0 goes on blocking even then.

**Cause.** A receipt is a note for each decision, so an export with none leaves none. The later import does not know that the signature came from the same log, and an allowed bug has no standing to carry.

**Fix.** An import [no longer guesses which decision is the later](../decisions/import-fills-gaps.md). It exits with 1, and prints the `revoke` and the `allow`.

**Test.** `testing/known-bugs/run tools-470`.
