# The audit waited for a detection that was not owed, and could not show its own delays

Ids: none. Fixed.

These four faults were in the audit, and not in Cordon.

| How it showed | Cause | Fix |
|---|---|---|
| The part `races` was killed at its time limit, and had no verdict | It waited two minutes for a detection whose host was wiped as it answered 202. A call is noted when its answer is read, which was after the fault | The wait and the checker share one rule: a detection is owed if it was sent after its host last started on a lost disk. The checker used to excuse a stranded host until its cut ended, and now does not |
| After a late outbreak, nobody could tell whether the relay had lost its datagrams | The relay dropped what overflowed its sockets, and did not count it | The record has the count for each second, and the verdict has the total and the worst seconds. They excuse nothing |
| The record had no calls or polls while hosts were being started | Each start copied the audit's whole process, on the thread that polls, and then waited for the copy to get a core | Threads start the agents, with no copy. A fault's end is noted once they have all started, as before |
| `traitor` said that it could not make rival certificates, though the relay had recorded the longer | A member that gets a certificate before it is asked to seal it sends the traitor no seal | The step also looks among the certificates that the relay has recorded |

**Test.** `short` plants a forgotten detection on a stranded host, which the old checker excused. The other fixes have no test of their own.

**Cost.** None.
