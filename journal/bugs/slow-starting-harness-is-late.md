# Every outbreak in a harness that is slow to start misses the deadlines

Ids: stress-7. Open.

**Found by** an independent stress test.

**How it shows.** With a start-up of about 1 s, confirmation took 2.1 to 3.3 s after a rest, and 0.1 s just afterwards.

**Cause.** An ordinary host stops a sandbox after 10 s of rest, unless it is slow to start. That is measured only for real servers. So the detector starts the harness, and then its witnesses do.

**The fix to try.** Record the start-up's time in the build, and keep slow harnesses warm. There was no time to try it.

**Test.** `testing/known-bugs/run stress-7`.
