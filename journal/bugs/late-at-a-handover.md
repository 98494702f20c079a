# Outbreaks are late when f members fail around a handover

Ids: core-404. Open.

**Found by** [the check of every promise](../runs/final-promise-check.md), in `31-seats` with seed 7193, on eight cores of a machine whose load average was 16 to 45.

**How it showed.** Among 58 hosts with 31 seats, ten members and five other hosts lost all that they sent, from 1.1 s before a handover showed. That was the third handover in seven seconds.
Six outbreaks around then took 1.4 to 2.8 s to reach a log. The run's worst took 2.5 s to confirm and 2.9 s to reach its last host. The check measured no stall of the cores or the disk for those six.

**Cause.** It is not known, and 0.3.0 was not run for comparison. The judge found at most f faulty members in each committee, which rules out [K29](handover-waits-for-dead-nominees.md). It may still be [outside-27](late-when-overloaded.md).

**Test.** None. Run `testing/audit/run promise 31-seats --seed 7193` on idle cores, though a seed does not fix the timing.
