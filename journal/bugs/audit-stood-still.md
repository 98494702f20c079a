# The audit saw an entry late because it was spoiling disks

Ids: none. Fixed.

**How it showed.** In the audit's `31-seats`, with seed 7, an entry took 1.16 s to reach the log when f members were stranded 0.2 s after the report. The machine was idle.

**Cause.** The audit learns of an entry by polling, and it read and spoiled the stranded hosts' disks on the thread that polls. When that part was run again at b254e36, the step that strands the ten leaders
took 0.83 s over their disks, and the record has no status for 0.86 s. With the 0.2 s and one poll, that is the time that was seen. The first record was not kept, and the second run was on a busy machine, so this is an inference.
In the simulator, the slowest entry of 200 runs with that fault and the audit's two outbreaks a second took 455 ms.

**Fix.** The audit works on disks in another thread.

**Test.** `stranding_f_members_just_after_a_detection_does_not_make_the_log_late` in `testing/sim/tests/scripts/deadlines.rs` shows that Cordon is on time. It did not need a change.

**Cost.** None.
