# An import removes the operator whose approvals it needs

Ids: tools-152. Fixed.

**Found by** an independent test of the fixes to imports.

**How it shows.** Commands needed two operators. A lost end added Carol, removed Bob and revoked a signature. The import's first draft removed Bob, and it said nothing of Carol. Once Bob had approved it, only Alice and the offline recovery key were left. Without that key nobody could add Carol, finish the import or revoke the signature, so a fleet that has lost it is locked out for good. The same happens if the lost end lowered the threshold to 1 before it removed Bob. This came with the fix for tools-133.

**Cause.** `lost_changes::restore` gives each removal without the addition or the lower threshold that came before it. It names those only at the import's end, which a run that awaits an approval never reaches.

**Fix.** If commands need more than one operator, an import changes no operator. It names each lost change, additions first, and exits with 1 until they are made again. It also warns of them before its first draft. Deferring a removal only while an addition is missing was rejected: a removal since the loss can also leave too few keys at hand.

**Test.** [`import_removes_its_approver.py`](../../testing/known-bugs/cases/upgrades/import_removes_its_approver.py).
