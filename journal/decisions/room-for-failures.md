# Room for failures

Ids: operator-60. Fixed.

A fleet of 4f+2 hosts survives the failure of any f members, and one of 5f+2 that of any f hosts. A candidate's reports stand across one handover, so a new committee needs no witness for what it inherits.
A nominee does not accept a seat that would leave fewer than f+1 running witnesses.

## The problem

The documents asked for 4f+2 hosts: 3f+1 members and f+1 witnesses. A stress test killed f members of such fleets, and found two faults.

- After 30 s the committee gave the dead members' seats to running hosts. With 11 hosts and 7 seats that left two witnesses where three are needed, and nothing more was confirmed.
- A rotation did the same, and also seated reporters of a signature that was not yet in the log. Its reports then no longer counted, and no fresh ones could be had. A member attests nothing until it has confirmed what
  it inherited, so every host became isolated. With 48 hosts, 31 seats and ten dead, that happened in five rotations of six.

The second fault does not need a small fleet. Any number of ordinary hosts may fail, and that must not take the rest out of service.

## What a new committee inherits

| Option | Why, or why not |
|---|---|
| The old certificate stands, in place of a new one | Not enough. A member cannot know whether a certificate exists, since traitors can keep one to themselves, so it must still wait for each inherited candidate. Ordering needs the reports in any case |
| Any enrolled host's report counts | The least code, and it survives any number of handovers. But the promise says "ordinary hosts", and no audit could check that any more |
| The reports stand if all are from outside the sitting committee, or all from outside the outgoing one (chosen) | The state already has both committees, so no format changes, and an audit can check it. Any 2f+1 members can confirm the signature again |

Only an inherited candidate uses the second half of the rule: correct members still do not report. Traitors in their first term can now count each other's reports, which gains them nothing, since any number of ordinary hosts may lie anyway.
The state remembers a past committee only if it ordered a signature. If the outgoing one did not, a host that copies old evidence cannot check the reporters' seats, though `cordon audit` still does.

**What is left.** A signature that misses two handovers, or whose reporter leaves or gets new keys, needs fresh reports. With fewer than f+1 running witnesses, a committee that inherits such a signature still attests nothing.

## Who is seated

| Option | Why, or why not |
|---|---|
| The ledger refuses a replacement in a small fleet | It would make old logs invalid, and the log does not know who is running |
| Members withhold their votes to replace | A draw that names only running hosts needs no such vote, so a second rule would be needed |
| The nominee counts the running hosts before it accepts (chosen) | Every handover needs an acceptance from a host that has seen the final list, so one rule covers all of them, with no new message |

It costs each handover a round trip. A refusal looks like silence, so the substitutes and the second draw are used up, and rotation shows as stalled until the next term or `cordon rotate`.
Nominees that are named together refuse together, even if there was room for some of them.

With that rule alone, two dead members of 11 hosts left the fleet with a stalled rotation after 30 s, which would have outlasted their return. So members also do not vote to replace the dead
when the fleet's size already shows that too few witnesses would be left.

## The size of a fleet

Neither rule helps if the f failures are all witnesses. With 4f+2 hosts, only one witness is then left, and f+1 must report. There were three options.

| Option | Outcome |
|---|---|
| Refuse to found a fleet of under 5f+2, and to shrink one below that | Built, and taken out again. It broke the released quick start, which has six hosts and four seats, and every script that follows it. It also needed a switch for the lab |
| Let members report when witnesses are lacking | Not built. Reports must come from ordinary hosts, and a rule that slowness can trigger would weaken that in fleets that do not need it |
| **Accept 4f+2, and say what such a fleet survives** | Chosen. It gives no wrong answer: with too few witnesses, detectors get 429, their exploits are kept, and `cordon status` names the cause |

A fleet without room is still called healthy, because it can confirm.

**Test.** `testing/sim/tests/scripts/small_fleets.rs`, and `testing/known-bugs/cases/operators/no_room_for_failures.py`. The planted bugs `reports-lapse-at-handover` and `last-witnesses-seated` each undo one rule.
