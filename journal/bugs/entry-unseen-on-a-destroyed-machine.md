# The lab never saw one entry on 231 of 40,000 hosts

Ids: core-261. Fixed.

**Found by** [the first run with real faults](../runs/forty-thousand-native.md#real-faults-in-a-storm), whose record was lost. The entry came at the moment of the first cut, and a machine was destroyed 4 s later.

**Cause.** Very probably the lab. It reads each host once soon after an outbreak, and again later. A host that enforced the signature at the first reading, and had yet to log it, gave no time for its log. If its machine was then destroyed, it was never asked again, and counted as never having the entry.

**Evidence.** `testing/bench/scale/outside.py` ran 360 hosts on six cores, with the program of 53bc130f. Every promise held, and the 330 survivors ended with one head. Of the entries before the loss of the machine, exactly one lacked a time in some readings: that of the first cut, on the 30 hosts of the destroyed machine and no others. All 30 had reported that they enforced it, and the lab had seen in their shared memory that they had logged it. Nothing can show that the 231 were on the destroyed machine too, but they are fewer than its share of the fleet.

**Fix.** Since ede5f456, a host whose machine never came back is timed by what the lab saw in its shared memory.

**Test.** `only_a_host_whose_machine_is_gone_is_timed_by_what_the_lab_saw_alone`, in the lab's checker.
