# An attack that first stops and continues a child gets no signature

Ids: verdict-144. Fixed.

**Found by** following the leads of an independent attack on the sandbox.

**How it showed.** The request sent its child SIGSTOP, slept, and sent SIGCONT. Its replay hung until the backstop, and abstained.

**Cause.** The supervisor took every stopped process for one that the host had paused, and so never moved the clock.

**Fix.** A process that another process of the replay has stopped counts as asleep.

**Test.** `a_request_that_suspends_a_child_is_played_to_its_end`.
