# A storm on overloaded machines sends twice the messages

Ids: network-22. Open.

**How it shows.** In virtual time, 269 hosts detected a bug within 200 ms, and their replays of 10 ms shared eight cores. Intake sent 20,531 messages, against 10,723 before [the members introduced detectors](bug-silent-witnesses.md).
Confirmation took 770 ms, against 755 ms. With cores to spare, the counts differed by under 3%.

**Cause.** Every submitter whose first wait ran out sent `Seek` to all members, and then its input to 34 more hosts. Its witnesses were only slow.

It also ran 29% more replays, mostly because a witness that has detected the bug itself has one more place for them.

**Fixed so far.** A member that has admitted the signature names nobody. That saves little.

**Tried.** A submitter sought only once its direct waves were over, or the next would end after `patient_until`. The storm then sent 13,521 messages, and was no faster.
But with that timing, one host in `each_outbreak_of_a_stream_reaches_every_host_in_a_second_when_nearly_all_are_down` got two signatures over 1 s after the first host, one of them after 1.15 s.
The change touches no gossip, so that miss is probably possible without it. Its cause was not found, and the change was left out.

**Test.** `slow_witnesses_do_not_send_a_whole_storm_to_the_members`, in `crates/protocol/host/tests/host/admission/storms.rs`.
