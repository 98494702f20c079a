# Large chunked checks deadlocked on the API's memory

Ids: stress-30. Fixed.

**Found by** an independent test of the fixes to stalls.

**How it showed.** In bursts of eight legitimate checks of 12 MiB, 11 of 40 were `busy`.

**Cause.** Since [the fix of slow uploads](slow-uploads-hold-up-large-calls.md), a body of unknown length held a part of the memory while it waited for more.

**Fix.** Such a body takes room for the longest request at once, and gives back the rest at its end.

**Cost.** Four slow chunked uploads take all the memory, as four that declare 16 MiB do.

**Test.** [`chunked_checks_deadlock.py`](../../testing/known-bugs/cases/api/chunked_checks_deadlock.py).
