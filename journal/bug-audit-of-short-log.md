# `audit` passed, and `status` said healthy, on a log that was cut short

Ids: operator-4. Partly fixed.

**How it showed.** When the only host that answered had an empty disk, `cordon audit` printed "0 entries" and exited with 0. With the archivists' disks lost, `cordon status` showed the first committee as voting while the real one was paused.

**Cause.** A catch-up that reached some hosts and no quorum counted as a success. Any host that did not say that it was paused counted as a voting member.

**Fix.** Every subcommand needs 2f+1 members to attest its log. Those that only read show what they have, and then fail. `status` has the problem `stale`, and counts a member as voting only in the epoch that it knows. `events` warns.

**Test.** `a_fleet_can_be_seen_and_rescued` runs `status`, `log` and `audit` without a quorum.

**Cost.** With more than f members down, reading takes 5 s longer and exits with 1, and a command waits 30 s and sends nothing.

**Still open.** If the operator's cached log ends in a retired committee's term, 2f+1 of those hosts can attest that it is current. They need only their identity keys, and to answer before any host with a longer log does.
`testing/known-bugs/cases/retired_committee_attests.py` shows this, and is expected to fail. Answers that are sealed with term keys, which correct members erase, would narrow it. That has not been tried.
