# A harmless request that divides by a number from `/proc` is unchecked

Ids: verdict-113. Fixed.

**Found by** an independent attack on the sandbox's last fixes.

**How it showed.** A request worked out the share of free memory from `/proc/meminfo`, and did without if the file was absent. `check` answered `unchecked` with `over_budget`. Release 0.2.0 allowed it.

**Cause.** A clean request is now [played again](second-missing-thing.md) with an empty file for each that it missed in `/proc`. No kernel's is empty. The server divides by zero, and that crash is taken for a sign that the file hides something.

**Fix.** A build has `/proc/meminfo` and `/proc/loadavg`, with the figures that `sysinfo` gives.

**Cost.** A request that reads any other file there is [`unchecked`](../decisions/full-machine.md), since an exploit may lie behind its contents.

**Test.** The case `empty_file_of_the_kernel.py`.
