# A request that sizes a table by the memory is `unchecked`

Ids: verdict-190. Open.

**Found by** an independent test of fixes to the sandbox.

**How it shows.** A harmless request reads `/proc/meminfo`, and fills a table that takes a thousandth of the memory. `check` answers `unchecked`, with `over_budget`.

**Cause.** A regression from [the second replay with 1 TiB](made-up-figures-are-believed.md). There the table has 1 GiB, which passes the budget of a replay.

**Why it is open.** Believing the first replay whenever the second runs out would allow an exploit that 4 GiB turns away, if it first fills that table. The two look the same up to that point, and `unchecked` is the lesser harm.

**Test.** The case `table_sized_by_memory.py`, an expected failure.
