# Hosts say `isolated` if a new committee loses its quorum with a signature to inherit

Ids: core-403. Open.

**Found by** [the check of every promise](../runs/final-promise-check.md), in `31-seats` with seed 6801, on overloaded cores.

**How it showed.** A cut took 11 of the 31 new members just as their term began, with one signature not yet in the log. About 3 s later all 41 connected hosts said `isolated`, and answered legitimate checks with `unchecked`, until the cut ended.
They could reach 20 members, for which rows D31 and D84 promise `no_quorum` and `allow`. Pausing f+1 new members with nothing to inherit gave `no_quorum`, three times in three.

**Cause.** It is read from the code and the hosts' statuses. A member sends no beat while `Custody::awaits_confirmation`, and that wait needs 2f+1 members.

**Why it stays.** Those members know of a signature that a host may lack, so `unchecked` is the safe answer. A weak pulse would let such a host say `allow`.

**Test.** None.
