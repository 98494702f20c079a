# Liars who pose as detectors make an outbreak late, if nobody else will witness it

Ids: network-21. Fixed.

**Since [Intake without feedback](../decisions/intake-without-feedback.md).** There are no introductions. A poser's claim is a report that helps, and each member draws its own claimants to ask for an input. That costs a second kind of report, which names no input. Posers in their thousands are network-6. The rest of this entry describes the earlier design.

**How it shows.** In virtual time, the only correct hosts of 6,000 were the members and eleven detectors, whose inputs took 30 ms to replay. With 20 liars who told the members that they had detected the bug too,
it was confirmed in 640 ms. With 40 it took 1.03 s, and with 100 it took 1.25 s.

**Cause.** This is what remains of [network-7](silent-witnesses.md). Members cannot tell who really has an input, and a detector sent its own to only 34 of the hosts that they name at a time. They name 128 at most.

**Fix.** A submitter that has no report but its own, and no time left to wait, sends its input to all who are named. With 100 liars the outbreak now takes 640 ms, and with 130 it takes 705 ms.
A host whose own replay took over 83 ms does not, since it may be overloaded. Nor does one whose input is [over 64 KiB](large-input-to-every-poser.md).

**What remains.** With 200 liars, spread evenly among the detectors' ids, the outbreak was not confirmed in 3 s. It then depends on the search of the whole fleet. So may slow or large inputs, with 40 liars.

Members could name only hosts whose inputs they have replayed. But a liar that is asked to witness an exploit then has one, so that would not tell liars apart. A report is for one input, so some detector's
input must reach ten others, and so nearly every liar as well. That is 60 MB for 1,000 liars and an input of 60 KB. The complete fix is to add up reports on different inputs,
and a report would then no longer vouch for the input that is the evidence. That has not been tried.

**Cost.** Up to 94 more copies of the input from such a submitter. A storm on overloaded machines sent 4% more messages.

**Test.** `liars_who_pose_as_detectors_do_not_make_an_outbreak_late`, in `crates/protocol/host/tests/host/admission/silence.rs`. What remains is in `known_bugs/crowds_of_liars.rs` beside that folder, and is expected to fail.
