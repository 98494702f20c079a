# `audit` passed, and `status` said healthy, on a log that was cut short

Ids: operator-4. Fixed.

**How it showed.** When the only host that answered had an empty disk, `cordon audit` printed "0 entries" and exited with 0. With the archivists' disks lost, `cordon status` showed the first committee as voting while the real one was paused.

**Cause.** A catch-up that reached some hosts and no quorum counted as a success. Any host that did not say that it was paused counted as a voting member.

**Fix.** Every subcommand needs 2f+1 members to attest its log. Those that only read show what they have, and then fail. `status` has the problem `stale`, and counts a member as voting only in the epoch that it knows. `events` warns.

**Test.** `a_fleet_can_be_seen_and_rescued` runs `status`, `log` and `audit` without a quorum.

**Cost.** With more than f members down, reading takes 5 s longer and exits with 1, and a command waits 30 s and sends nothing.

**A retired committee.** At first, 2f+1 hosts of a retired committee could still attest an old log to an operator whose cache was no newer than their term. They needed only their identity keys.
A member now seals its answer to an operator with its term key, and no other answer counts. Correct members erase that key after the handover, so the attack now needs more than f traitors in that committee's own term.
[`retired_committee_attests.py`](../../testing/known-bugs/cases/operators/retired_committee_attests.py) tests this. It costs a new message, and a seal from each member for each command.
