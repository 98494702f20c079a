# The audit's pairs did not start the hosts that joined, and read the log too soon

Ids: none. Fixed.

**How it showed.** In the full audit, the part `pairs` stopped with no verdict with seed 1. With seed 7 it said that a command had been lost in a power cut, although every host had the entry.

**Cause.** Both faults were the audit's. Since 795986b8 it had not awaited the start of a host that `join` enrolled, so that host never ran. And it read the log before any restarted agent had answered.

**Fix.** It awaits the start, and waits for every agent's first answer. A `join` that is paired with a power cut waits for the log in the same way. No expectation changed.

**Test.** `testing/audit/run aimed pairs --seed=106`, and `--seed=706`, are the two runs that failed. Both held after the first two changes, on a machine that was far less busy.
