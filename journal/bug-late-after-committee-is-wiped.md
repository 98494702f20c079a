# An outbreak is late just after the whole committee has lost its disks

Ids: outside-28. Open.

**How it shows.** In the lab's `disks/committee-wiped`, with 2,000 hosts on 32 idle cores, a bug was detected about a second after all 31 members had restarted on empty disks.
It was confirmed after 1,222 ms, and ordered after 1,827 ms. A second run also broke a deadline, with 978 ms to confirm. At b254e36 one run held, with 201 ms, so the fixes after the review brought this in. Safety held in every run.

**Cause.** It is not established. Every stage was slow, even the detector's own replay, so the cores were probably full. The members now survey the fleet before they vote, and every host probes a sample while they are silent.

**What is left to do.** No fix was tried. It may be [outside-23](bug-overload-does-not-end.md) by another route.

**Test.** [`late_after_committee_is_wiped.py`](../testing/known-bugs/cases/late_after_committee_is_wiped.py) is expected to fail. It judges real time, so it does not gate CI. Run `testing/known-bugs/run outside-28`.
