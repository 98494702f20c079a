# Every member said `copying` for ever after a stranded signature was barred

Ids: core-362. Fixed.

An independent attack on the fix of [K36](beyond-f-lost-disks.md) listed it as a lead.

**How it showed.** After `cordon revoke` had barred a signature whose candidate was lost, the status listed every member as `copying`. So `status --wait` took 30 s, and `host leave` needed `--force`.

**Cause.** A member counts each confirmed signature whose candidate it lacks, until the log orders it. A bar does not order it.

**Fix.** A signature that the log has barred is not counted, since no host enforces it. It counts again if its bug is allowed.

On real processes each member's count fell from 2 to 1 with the bar. The other was the evidence of the last entry, which had gone with the same disks, and which the status named. The status also goes on saying `STALLED`, since a bar does not settle the signature. That is part of K36.

**Test.** The simulator's `no_member_is_copying_once_a_stranded_signature_is_barred`.
