# The minimiser believes a replay that ran short of time or threads

Ids: verdict-400, verdict-402. Fixed.

**Found by** an independent test of [the fix for late attacks](attack-of-many-needed-bytes.md), which caused both. No release has them.

**How it showed.** Tokens that the fault did not need were in the evidence. One stayed in three attacks of five that took over a second to minimise (verdict-400). Up to 24 of 40 stayed if the server made 16 threads for a request, under a limit on tasks that fitted one replay but not four (verdict-402).

**Cause.** A replay's budget was cut to the time that its search had left. It could then end with a shorter over-read, or with no verdict, and the next search took that from memory. And replays that ran at once made each other's `pthread_create` fail, so the server refused a request that would have faulted.

**Fix.** A replay that may be remembered always has its whole budget. A search plays nothing ahead once a replay has asked for a thread or process, and uses no such replay that was played ahead.

**Cost.** A search can outlast its deadline by a replay. Servers that fork for each client, as rsync does, gain nothing from other cores.

**Tests.** `recordings/trial_cut_short.py` in `testing/known-bugs/cases`, and `recordings/token_under_a_limit_on_tasks.py`. [Rounds](../decisions/search-in-rounds.md) have since replaced playing ahead.
