# Every outbreak in a harness that is slow to start misses the deadlines

Ids: stress-7. Fixed.

**Found by** an independent stress test.

**How it shows.** With a start-up of about 1 s, confirmation took 2.1 to 3.3 s after a rest, and 0.1 s just afterwards.

**Cause.** An ordinary host stops a sandbox after 10 s of rest, unless it is slow to start. That is measured only for real servers. So the detector starts the harness, and then its witnesses do.

**Fix.** A harness is treated as a server is: each host tries one start once it has caught up, and keeps it warm if that takes over 200 ms. Recording the time in the build would spare that start, but two builds of one folder could then differ.

**Cost.** Each host starts each harness once for each boot, unless its code cache already says that it is quick, which takes about 6 ms for a small one. A slow one stays in every host's memory.

**Test.** `testing/known-bugs/run stress-7`.
