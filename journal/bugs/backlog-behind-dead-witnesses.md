# A backlog of large detections with dead witnesses was confirmed slowly

Ids: network-18. Fixed.

**How it showed.** In virtual time, a host was cut off with 270 detections of 60 KB, and three hosts in four were dead. After the cut they took 33 s to be confirmed.
On real processes, 558 had once taken over a minute.

**Cause.** Each submission sent its input to the same dead witnesses before it reached any live one, and all of that was charged to one budget.

**Fix.** On a host with a backlog, the witnesses that one submission has had to search for are the next wave of all the others, for 5 s. [The search](silent-witnesses.md) sends the input
only to hosts that answer. All are now confirmed after 9 s, which is what the budget of 24 MB a second allows, and a new detection meanwhile took 155 ms.

**Cost.** If the first witnesses were only slow, a backlog's candidates have a worse rank for those 5 s.

**Test.** `hundreds_of_large_detections_with_dead_witnesses_are_soon_confirmed`, in `crates/protocol/host/tests/host/admission/backlogs.rs`.
