# Trimmed buffers of many sizes keep a gigabyte

Ids: cc-131. Fixed.

**Found by** an independent test of the fixes to the compiler. The fix for cc-45 brought it.

**How it shows.** A dormant program fills 3,000 buffers of 16 KB to 4 MB, and trims each to 100 bytes with `realloc`. It takes 1,030 MB. It took 14 MB before that fix, and its plain build takes 12 MB.

**Cause.** A block that shrinks keeps its slot, with every page that it has touched. `shrunk.c` allows 32 MB of such waste for each size of slot, and there are eight sizes to each power of two.

**Fix.** All sizes together may waste 64 MB. Beyond that a block that shrinks moves, so cc-45 shows sooner in a program that trims many sizes. Giving back a slot's last pages was not tried, because a rewind needs their bytes.

**Test.** [`trimmed_buffers_of_many_sizes.py`](../../testing/known-bugs/cases/servers/trimmed_buffers_of_many_sizes.py).
