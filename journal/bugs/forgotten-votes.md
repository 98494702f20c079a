# Disks that were lost one at a time forked the log

Ids: storage-2. Fixed.

**How it showed.** Three of four members lost their disks in turn while one block was under way. Each was ready and no longer `lost` before the next went, and that height got two certificates.

**Cause.** A member could not know whether it had forgotten a vote, so it asked whether the others had begun the height. Members that had forgotten their own
prevotes said no. A member also voted while it was `lost`, and `cordon status` showed the loss only if the member was paused.

**Fix.** No answer from peers can settle this, because any number of the prevotes in a polka may have been forgotten since, one at a time. So the store notes each binding
vote in `keys/last-vote`, after the vote's sync and before its seal. A member whose store shows less than the note sits that height out, as `vote_lost`, and is `lost` until it has the block.
Damage alone could not be the trigger, since a power cut can leave it on every member at once. If more than f members have forgotten a vote at one height they survey the fleet and then vote again,
or a committee that was wiped during a commit would never resume. `cordon status` lists every `lost` member as `recovering`, and `--wait` waits for it.

A member whose keys are rolled back together with its data still cannot know. The operating guide forbids restoring `keys`.

**Test.** `a_member_that_has_forgotten_a_precommit_says_so_and_sits_out_that_height` and `a_committee_that_loses_its_disks_at_any_step_of_a_commit_resumes`, in `testing/sim/tests/scripts/lost_data.rs`.
The simulator's checker now holds a wiped member to its binding votes, and random runs believe a member that says that it is whole. The model `disks` has a variant `NOTE_KEPT`.

**Cost.** One more small synced write before each binding vote, which is one for each block in the usual case. Confirmation does not wait for it, unless it shares that flush.
A member that sits a height out neither votes nor confirms, so with f others down the committee pauses where it used to go on. `Present` has two more fields.
