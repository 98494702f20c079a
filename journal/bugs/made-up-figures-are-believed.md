# The made-up `/proc/meminfo` decides verdicts

Ids: verdict-180, verdict-185. Fixed. Ids: verdict-150. Partly fixed.

**Found by** an independent test of the rule for files that a replay lacks.

**How it shows.** A harmless request is signed if it takes for granted a field that every kernel has, such as `Dirty:`. A server whose start-up does so does not build (verdict-180). `check` allows a confirmed exploit that a machine with 4 GiB would turn away (verdict-185).

**Cause.** A regression from [giving builds that file](empty-file-of-the-kernel.md). It has twelve of the fields, with fixed figures, and reading it is no miss. So nothing casts doubt on what follows.

**Fix.** The file has the 54 fields of a usual kernel, which ends verdict-180. A request that reads it is also played with figures for 1 TiB, and is clean only if it is clean with both. That ends verdict-185.

Figures that start-up read were believed, as were those of `sysinfo` and `sysconf` (verdict-150). Those functions now count as the file does. If start-up has read a figure, `check` also replays in a second server that started with 1 TiB. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**What remains.** That second start gets only 512 MiB, so that a server which fills a table by the figure cannot fill the host. If it fails, the first server is believed, since the alternative is to allow no request at all. The bare system call `sysinfo` is believed too, because the C library makes it to sort.

**Failed attempts.** Both were built, and tried on servers whose tables take 2 GiB and 8 GiB on a machine with 1 TiB.

| Attempt | Result |
|---|---|
| Give the second start the usual 4 GiB | The first server's exploit became `unchecked`, but the host kept a process of 2,050 MB, and each check took 29 to 41 ms, where it had taken 3 to 4. The second server's exploit was still allowed |
| Doubt every request if that start fails | Both exploits became `unchecked`, and so did every harmless request |

**Cost.** `check` keeps a second copy of such a server, and replays each request twice.

**Test.** The cases `field_that_every_kernel_has.py`, `exploit_needs_more_memory.py`, `memory_read_in_start_up.py` and `memory_from_the_library.py`. The expected failure is `memory_sizes_a_table_in_start_up.py`.
