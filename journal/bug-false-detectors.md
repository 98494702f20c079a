# Liars who pose as detectors make an outbreak late, if nobody else will witness it

Ids: network-21. Open.

**How it shows.** In virtual time, the only correct hosts of 6,000 were the members and eleven detectors, whose inputs took 30 ms to replay. With 20 liars who told the members that they had detected the bug too,
it was confirmed in 640 ms. With 40 it took 1.03 s, and with 100 it took 1.25 s.

**Cause.** This is what remains of [network-7](bug-silent-witnesses.md). Members cannot tell who really has an input, and a detector sends its own to only 34 of the hosts that they name at a time. They name 128 at most.

**The fix to try.** Larger batches would make every storm dearer. A detector could instead give the members its own report and input, so that they name only hosts whose inputs they have replayed.

**Test.** `liars_who_pose_as_detectors_do_not_make_an_outbreak_late`, in `crates/protocol/host/tests/host/known_bugs/crowds_of_liars.rs`.
