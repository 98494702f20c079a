# A new outbreak waits behind the backlog of a partition that has healed

Ids: outside-7. Open.

**How it shows.** Four hosts took 400 detections of 60 KB while half of the committee was cut off. After the cut, six outbreaks from other hosts were accepted,
and took up to 9.8 s to confirm. With 100 hosts the worst took 13.3 s. The members shared eight cores.

**Cause.** Probably that of [the liars' candidates](bug-liars-candidates-go-first.md): a new reporter waits behind all that others have queued. That was read,
and not proved.

**The fix to try.** Within a rank, take turns among the senders, by bytes.

**Test.** [`outbreak_behind_backlog.py`](../testing/known-bugs/cases/outbreak_behind_backlog.py). Run `testing/known-bugs/run outside-7`.
