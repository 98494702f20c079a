# A damaged block cost a later detection

Ids: none. Fixed.

**How it showed.** In the simulator a signature was revoked and allowed, and a host that was cut off saved a new detection of the bug. The record of the revocation was then damaged.
After its restart the host never reported the bug.

**Cause.** A start drops a detection whose signature is in force. It judged by the log before the damage, which still had the signature.

**Fix.** A start keeps the detections that follow damage, until another block has joined the log.
If the damaged block is older than the revocation, a second restart before the bug is ordered can still drop the detection, when it reads the new copy of that block.

**Test.** `a_damaged_revocation_does_not_cost_a_later_detection_of_that_bug`, in `testing/sim/tests/scripts/lost_data.rs`.

**Cost.** None.
