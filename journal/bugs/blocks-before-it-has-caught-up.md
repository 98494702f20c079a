# A host that missed a revocation blocks that bug until it has caught up

Ids: tools-302. Open.

**Found by** [a comparison of the promises](../decisions/promises-that-seem-to-conflict.md).

**How it shows.** A host is down while a signature is revoked. It starts again, and cannot reach the others. It answers 503 for a harmless request, but `block` for the revoked bug. Its servers keep their saved table too.

**Cause.** D27 has a host block what it has from its first moment, while a node must catch up before it answers.

**Why it is open.** No design keeps both. This host has the same disk and the same messages as one whose signature was never revoked, so it must answer both alike. Answering 503 would break D27, and disarming its servers would break S6. A restart or a cut would then let every confirmed attack through. `cordon override` lifts the signature on that host.

**Test.** [`blocks_before_it_has_caught_up.py`](../../testing/known-bugs/cases/disks/blocks_before_it_has_caught_up.py), an expected failure.
