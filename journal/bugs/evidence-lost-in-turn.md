# Members that lost their disks one at a time lost the evidence

Ids: storage-10. Fixed.

**How it showed.** Each member was wiped once `cordon status --wait` had returned 0 for the last. If the ordinary hosts kept nothing, no disk had the exploit in the end.

**Cause.** A wiped member stopped saying `lost` before it had copied any evidence, and `--wait` did not look at `lost`.

**Fix.** A member stays `lost` until it has copied the evidence and synced it. It may go on lacking as many candidates as 2f other members lack, since those may be gone for good.
It guards and votes meanwhile.

**Test.** `a_wiped_member_looks_whole_only_once_it_has_the_evidence_again`, in `testing/sim/tests/scripts/lost_data.rs`.

**Cost.** `cordon status --wait` waits for the copying after a member has lost data, which is a second at least. With a long log it can time out, and must be run again.
