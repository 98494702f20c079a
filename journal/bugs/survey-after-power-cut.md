# After a power cut, silent ordinary hosts could stop the committee for good

Ids: seeds-4. Fixed.

**How it showed.** Random runs in which most ordinary hosts lie ended with members paused as `survey`. In those runs two of four members said `lost` at once.
A script then showed the same with no lost disk and no faulty member: the committee lost power during an outbreak, while over a third of the fleet was silent.

**Cause.** A power cut can spoil one unsynced record and keep a later one. The member then says that it is `lost`. When more than f said so, every member that had restarted surveyed the fleet,
and waited without limit for two thirds of it to answer. With f traitors who say `lost`, one torn store was enough.

**Fix.** Only a certain loss counts towards a survey: a log below the high-water mark, a forgotten vote, or the member's own seal on a block that it has no vote for.
A power cut causes none of these. A member whose store is only damaged still recovers as before, and operators still see it as `recovering`.

**Test.** `a_committee_resumes_after_a_power_cut_while_most_ordinary_hosts_are_silent` in `testing/sim/tests/scripts/lost_data.rs`.

**Cost.** Beyond f, the survey is begun in fewer cases. It is not begun for members whose stores are damaged and whose notes beside the keys are gone too.
They still wait for up to eight ordinary hosts.
If more than f members have truly lost their disks, the committee still waits for two thirds of the fleet.
The first form of this fix also let [a restart end a survey](restart-ends-survey.md).
