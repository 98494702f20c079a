# A wiped member said that it had recovered before it had the old blocks

Ids: storage-23. Fixed.

**How it showed.** It was found by reading, and then scripted in the simulator. Once a fleet's log is long enough to be pruned, a wiped member starts from a checkpoint, and copies the earlier blocks slowly.
It stopped saying `lost` as soon as it had its evidence. `cordon status --wait` looks only at that, so an operator who followed the guide could empty the last disk that had those blocks.

**Cause.** One fix made a member `lost` until it is whole, and another made it keep the whole log. The first did not ask for what the second added.

**Fix.** A member stays `lost` until it has every block, and has synced them.

**Test.** `a_wiped_member_looks_whole_only_once_it_has_the_old_blocks_again`, in `testing/sim/tests/scripts/lost_data.rs`.

**Cost.** `cordon status --wait` also waits for that copy. Beyond f, if every copy of an old block is gone, a wiped member stays `recovering`. It still votes.
