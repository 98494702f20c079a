# A later export does not lift a signature if the first export had no decision

Ids: tools-470. Open.

**Found by** the author of a fix to imports, as a limit of [the receipts](../decisions/receipts-for-imports.md). An independent test reproduced it.

**How it shows.** A new fleet imports an export that has two signatures and no operator's decision. The old fleet revokes one, allows its bug, and exports again. That import exits with 0, and the new fleet goes on blocking the bug. It stops blocking if the first export had revoked the other signature. Commit 97854cde does the same. Release 0.2.0 goes on blocking even then.

**Cause.** A receipt is a note for each decision, so an export with none leaves none. The later import does not know that the signature came from the same log, and an allowed bug has no standing to carry.

**Untried.** Leave a receipt for the export's signatures too. That would cost such an import one more entry and approval.

**Test.** `testing/known-bugs/run tools-470`, an expected failure.
