# A lost signature that followed an `allow` cannot be imported on a build that renames its bug

Ids: tools-424. Fixed.

**Found by** an independent test of the operator's tools, with random commands against a model.

**How it shows.** A bug was revoked and allowed, and then signed in a lost end. The service was upgraded, and its old build retired, before the import. That exited with 1 and `it lacks its build or its evidence`, although the export had both. The exploit passed until it was detected again. 0.2.0 loses the signature too.

**Cause.** `prove_here` looks for the export's own name for the bug, which no enrolled build has.

**Fix.** The import [follows each bug by its evidence](../decisions/one-name-for-a-bug.md), and hands it in under the name that it trips here. `prove_here` is gone.

**Test.** [`lost_signature_of_a_renamed_bug.py`](../../testing/known-bugs/cases/upgrades/lost_signature_of_a_renamed_bug.py).
