# Trying to break the fixes for wrong answers

Ids: agent-70, operator-70. Fixed.

Someone who wrote none of the fixes since 388460d0 read their diffs, and tried them on real processes. The machine was shared, so the times below are only rough.

The fix for network-14 first left 1 ms of slack in the saved lead of a host's clock. A start can be quicker than that, and the host then refused fresh datagrams.
`a_stranger_that_answers_a_search_is_served_nothing` failed 10 runs of 40. With 0.1 ms it failed none of 80.

## Faults that the fixes brought in

**A plain `cordon host leave` used up the committee's tolerance (operator-70).** To close operator-19, it expelled a member whenever 2f+1 others said that they vote. But f of those may lie, or fail a moment later.
The other 2f can then order nothing, not even the handover that would fill the seat, so only the faulty members can end the stall. This was [operator-3](../bugs/leave-stops-committee.md) again.

| Default (reasoned, except the first) | Worst case with f faulty members |
|---|---|
| Expel if 2f+1 others vote | The committee stops for good. With four seats, one member that was killed after the command was enough |
| Leave, and expel only if nobody takes the seat | The same, and just when the seat would stay empty longest |
| **Leave, and fail if nobody takes the seat** | Chosen. A compromised leaver reads exploits until its seat is filled, as any of the f may. The command exits with 1, and names `--now` |
| Let the leaver vote on its handover, but send it no candidate | Confirmation pauses until the handover, and nothing is lost. This would close operator-19 too, but it changes the protocol, and was not built |

So [operator-19](../bugs/leaving-member-reads-exploits.md) was open again for a while, and `--when-replaced` is gone. The test is [`leave_uses_up_tolerance.py`](../../testing/known-bugs/cases/operators/leave_uses_up_tolerance.py).

**Detectors that waited for a confirmation filled the API (agent-70).** With no quorum, each now holds its connection for 4 s. A host let 1,024 wait, and its API has 768 connections.
With 400 detectors beside full idle pools, a check of a confirmed exploit waited 3.1 s. A proxy gives up after 2 s, and `--fail open` then passes the request.
A detector now gives way as a held check does: while the API is full it is answered `busy` after 50 ms, and the host goes on submitting. The test is [`waiting_detectors_fill_api.py`](../../testing/known-bugs/cases/api/waiting_detectors_fill_api.py).

**Smaller faults.**

- `cordon status` said healthy while a member could not write its store. Any running member that cannot vote now counts against `--tolerate`. A failing disk on an ordinary host still shows only in its own metrics.
- The Python audit took reporters' keys from the roster alone, so evidence from a host that had joined would have crashed it. It now takes them from the log, as `cordon audit` does. No run of the audit restores evidence yet.
- A new test's `server.c` had replaced the file of that name which the sandbox's test of system calls builds.
- The part of network-14 that remains had no line in the known issues, and no test.

## Weaknesses that are left

- **Reports stand across a handover for every candidate, and not only for inherited ones.** After a fresh draw, the sitting members are all outside the outgoing committee, so their reports count for the whole term.
  That gives liars nothing, since any number of ordinary hosts may lie anyway. Old evidence could not always be checked by that rule, which [has been fixed since](../bugs/members-back-old-evidence.md).
- **Any host can ask any other to witness an input for a known bug.** The queue holds one request for each sender and signature, and runs one replay at a time, but has no rate limit. One liar that sent 200 small datagrams a second used 2.7 s of a member's processor time in 5 s. No deadline was measured under that load.
- **`cordon host leave` no longer waits for what a host has kept.** A detector sends its input again, but nobody repeats what the guard reported by itself.
  A host that is removed during the 4 s wait still says `kept`. That failed 9 of the simulator's 1,200 seeds from 7000000000, whose checker had excused leavers before that answer came. In the three that were traced, the removal was commanded within 15 ms of the detection. [The wait has been put back since](../bugs/leave-takes-detection.md).
- **`cordon allow` could not follow a revoked entry through an upgrade that 0.1.0 made**, since that logged no link. It now [goes by the evidence](../bugs/entry-before-old-upgrade.md).

## What held

| Tried | Seen |
|---|---|
| The changelog's upgrade of 12 hosts that 0.1.0 had founded, rotated and upgraded, half at a time, with clients calling | The log was the same. All 3,940 answers to a confirmed exploit were `block`, and no legitimate or revoked request was blocked. A detection that 0.1.0 had accepted with no quorum was confirmed. The old export was continued |
| A variant of a bug that an upgrade by 0.1.0 had called fixed | `allow` on 0.1.0, and `unchecked` afterwards |
| A watched signature through a restart, an empty disk, a second upgrade, a rollback, and retiring and enrolling again | The variant never got a plain `allow` until the entry was revoked |
| The commands of 0.1.0's quick start and operating guide | Both still run, unchanged, and print what they show |
| Wiping every member five times, with a new detection after each | Status named the loss, and the audit passed each time |
| Datagrams over 1,200 bytes | 52 hosts with 31 seats behind an MTU of 1,228, through a founding, exploits of up to 65 KB, a join with the longest name, an upgrade, a rotation, a wipe and an audit: no fragment in 150,000 packets |
| A nominee's count of witnesses (read only) | A liar can answer and then not witness, or accept without counting. Neither is worse than before the count |

Restored evidence was not tried with lying members, and no power was cut.
