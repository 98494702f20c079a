# A true detection waits half a minute behind junk, with no busy reply

Ids: stress-3. Fixed.

**Found by** an independent stress test.

**How it showed.** Behind twenty harmless inputs that each used up their budget, an exploit of 8 bytes for another service got its answer after 28 s.

**Cause.** All services shared one queue, which was limited in length and not in time.

**Fix.** The whole call now has a deadline, and services take turns, so a detection waits for two replays of another service at most.

**Cost.** That deadline is 9 s, and as much again for each 512 KiB. A detection that waits so long behind its own service's junk gets 429, and must be sent again.

**Test.** `a_detection_does_not_wait_for_another_services_whole_backlog`, in the agent's `guard/detection.rs`.
