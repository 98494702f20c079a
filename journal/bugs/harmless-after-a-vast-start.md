# A second start with 1 TiB makes harmless requests `unchecked`

Ids: verdict-282. Partly fixed.

**Found by** an independent test of fixes to the sandbox. It is a regression since commit b0ebf1a9.

**How it shows.** Start-up calls `sysconf(_SC_PHYS_PAGES)`. A request that names a new thread is then `unchecked`, and so is one that uses a table which was sized by that figure. 35448d4e allowed both. With `block_unchecked` they would be blocked.

**Cause.** `differs_after_a_vast_start` doubts a request that misses any other name in the second server. `/proc/self/task/N/comm` has another name in each replay, which `differs_on_a_mixture` allows for. And a server whose vast table was refused, or is never touched in start-up, does start, so the request's crash or cost there counts.

**Fix.** A thread's name is no further miss.

**What remains.** The vast table. Believing the first server whenever the second crashes or runs out would allow an exploit that 4 GiB turns away, if it first touches that table. `unchecked` is the lesser harm, as in [verdict-190](table-sized-by-memory.md).

**Test.** The case `harmless_after_a_vast_start.py`, an expected failure.
