# A cloned machine took over a running host's record

Ids: operator-56. Fixed.

**How it showed.** A machine was cloned from a joined host, and ran `cordon join` with that host's name. The host's address changed, two machines answered as one, and `cordon status` no longer watched the original.

**Cause.** A clone has the host's keys, so it looks like a host that has moved.

**Fix.** Before a move, `cordon join` asks who is at the old address. It refuses if that host answers, unless the address is this machine's and the folder's own agent is running.

**Cost.** A move takes up to 1.2 s longer. A host whose old address is forwarded to it by NAT must stop its agent first.

**Limit.** If the original is down or out of reach, nothing tells its clone from the host itself.

**Tests.** [`join_from_a_clone.py`](../../testing/known-bugs/cases/joins/join_from_a_clone.py) and `a_host_that_still_answers_is_not_moved`.
