# A busy server takes far more than 5 s to catch up

Ids: outside-5. Open.

**How it shows.** A host that shared its core with four busy processes took 14.9 and 21.6 s over 600 blocks of 31 seats. On an idle core it took 0.4 s.

**Cause.** Pages are checked 14 levels of niceness below the agent. That was tuned for the lab's 83 hosts on one core.

**The fix to try.** Check pages at the agent's own priority, or go back to it once a catch-up has lasted a second.

**Test.** [`busy_server_catches_up_slowly.py`](../testing/known-bugs/cases/busy_server_catches_up_slowly.py). Run `testing/known-bugs/run outside-5`.
