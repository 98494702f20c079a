# The made-up `/proc/meminfo` decides verdicts

Ids: verdict-180, verdict-185. Fixed. Ids: verdict-150. Open.

**Found by** an independent test of the rule for files that a replay lacks.

**How it shows.** A harmless request is signed if it takes for granted a field that every kernel has, such as `Dirty:`. A server whose start-up does so does not build (verdict-180). `check` allows a confirmed exploit that a machine with 4 GiB would turn away (verdict-185).

**Cause.** A regression from [giving builds that file](empty-file-of-the-kernel.md). It has twelve of the fields, with fixed figures, and reading it is no miss. So nothing casts doubt on what follows.

**Fix.** The file has the 54 fields of a usual kernel, which ends verdict-180. A request that reads it is also played with figures for 1 TiB, and is clean only if it is clean with both. That ends verdict-185.

**What remains.** Figures that start-up reads are believed, as those of `sysinfo` are (verdict-150). A second start with 1 TiB was not tried: a server that sizes its cache by that would not fit its budget.

**Test.** The cases `field_that_every_kernel_has.py` and `exploit_needs_more_memory.py`. The expected failure is `memory_read_in_start_up.py`.
