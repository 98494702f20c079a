# A damaged block cost a later detection

Ids: none. Fixed.

**How it showed.** In the simulator a signature was revoked and allowed, and a host that was cut off saved a new detection of the bug. The record of the revocation was then damaged.
After its restart the host never reported the bug.

**Cause.** A start drops a detection whose signature is in force. It judged by the log before the damage, which still had the signature.

**Fix.** A detection's record has the height of the log when it was saved, and a shorter log cannot count it as ordered.
A first fix kept such detections only until another block had joined the log, so a second restart dropped them when it read the new copy of the damaged block.

**Test.** `a_damaged_revocation_does_not_cost_a_later_detection_of_that_bug`, in `testing/sim/tests/scripts/lost_data.rs`, and `crates/protocol/host/tests/host/detections.rs`.

**Cost.** The store's record of a detection has one more field.
