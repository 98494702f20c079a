# A storm on overloaded machines sent twice the messages

Ids: network-22. Fixed.

**How it showed.** In virtual time, 269 hosts detected a bug within 200 ms, and their replays of 10 ms shared eight cores. Intake sent 20,531 messages, against 10,723 before [the members introduced detectors](silent-witnesses.md).

**Cause.** Every submitter whose first wait ran out sent `Seek` to all members, and then its input to 34 more hosts. Its witnesses were only slow.

**Fix.** A submitter seeks 250 ms after its first wave, or sooner if the deadline needs it. While it has a direct wave to send that will end in time, it does not seek at all.
A member that has admitted the signature names nobody. An earlier form of this fix was held back because it exposed network-25, a miss in gossip that has since been fixed.

**Cost.** Detectors whose witnesses really are silent are introduced to each other later. In virtual time, eleven of them with no other witnesses took 466 ms where they had taken 211, and with inputs of 200 KB, 745 ms where they had taken 325.
Thirty such cases had met the deadline, and all still did.

**Test.** `slow_witnesses_do_not_send_a_whole_storm_to_the_members`, in `crates/protocol/host/tests/host/admission/storms.rs`.
