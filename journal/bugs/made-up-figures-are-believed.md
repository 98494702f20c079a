# The made-up `/proc/meminfo` decides verdicts

Ids: verdict-180, verdict-185. Partly fixed.

**Found by** an independent test of the rule for files that a replay lacks.

**How it shows.** A harmless request is signed if it takes for granted a field that every kernel has, such as `Dirty:`. A server whose start-up does so does not build (verdict-180). `check` allows a confirmed exploit that a machine with 4 GiB would turn away (verdict-185).

**Cause.** A regression from [giving builds that file](empty-file-of-the-kernel.md). It has twelve of the fields, with fixed figures, and reading it is no miss. So nothing casts doubt on what follows.

**Fix.** The file has the 54 fields of a usual kernel, which ends verdict-180.

**What remains.** Its figures are believed, as those of `sysinfo` are (verdict-185). Doubting them would make [the harmless request](empty-file-of-the-kernel.md) `unchecked` again. No other fix was tried.

**Test.** The case `field_that_every_kernel_has.py`. The expected failure is `exploit_needs_more_memory.py`.
