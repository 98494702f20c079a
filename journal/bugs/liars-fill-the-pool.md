# Liars with thousands of real bugs can pause confirmation

Ids: K27. Open.

**Found by** a review of the journal, where it stood as [a limit](../decisions/lesser-attacks.md#limits). It has not been reproduced.

**Cause.** Members answer `Busy` once about 4,096 signatures or 48 MiB of inputs wait for the log. Many liars can fill the reserve too.

No fix was tried, and it has no test.
