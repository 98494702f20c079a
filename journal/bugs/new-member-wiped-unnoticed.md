# A new member that was wiped before its first block did not know it

Ids: storage-24. Fixed.

**How it showed.** It was found by reading, and then scripted in the simulator. After a handover the log is idle, and a member that had never sat before loses its disk. It came back without saying `lost`,
so `cordon status --wait` would succeed before it had the evidence again, and an operator could go on to empty the next disk.

**Cause.** A member tells that its disk is short by the height that it has noted beside its keys. It noted that only for blocks of its own committee, and the handover is a block of the one before.

**Fix.** A host also notes the height when a block gives it a seat.

**Test.** `a_member_that_is_wiped_before_its_first_block_knows_that_it_has_lost_data`, in `testing/sim/tests/scripts/lost_data.rs`.

**Cost.** One more sync for each new member at a handover.

**A limit.** A member of the first committee has nothing to note until the fleet's first block, and nothing to lose but its votes and candidates.
