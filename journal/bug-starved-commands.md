# A backlog of signatures kept every other entry out of the log

Ids: committee-8. Fixed.

**How it showed.** While traitors kept 600 true bugs waiting, a revocation had not been ordered after 12 s and 58 blocks.

**Cause.** A batch took the 256 lowest entries, and signatures sort first.

**Fix.** `Batch::select` takes the command first. Signatures and the other kinds each have a right to half of the remaining room.

**Test.** `a_backlog_of_signatures_does_not_starve_a_revocation`, in `testing/sim/tests/scripts/backlogs.rs`.

**Cost.** None was seen. Lower signatures can still keep a higher one waiting for as long as 256 of them arrive for each block. It is enforced meanwhile.
