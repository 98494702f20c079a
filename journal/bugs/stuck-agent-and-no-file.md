# An ended server's records were lost if its agent woke, and no file could keep them

Ids: clients-400. Fixed.

**Found by** an independent test of [the fix for a stuck agent](server-ends-beside-a-stuck-agent.md), which caused it. No release had it.

**How it showed.** An agent was paused. A server with a read-only `/dev/shm` stopped an attack, and its unit was stopped. The agent was then continued, and never had the record. Before that fix it had.

**Cause.** The sidecar held its counts back from a stuck agent even if it had failed to write their file.

**Fix.** It then sends them all the same.

**Test.** `testing/known-bugs/run clients-400`.
