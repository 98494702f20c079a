# A harmless request that opens over 16 missing files is signed

Ids: verdict-111. Fixed.

**Found by** an independent attack on the sandbox's last fixes.

**How it showed.** A request opened 32 shards in turn, which every machine had and the build lacked. It was blocked and signed. One that opened eight was not.

**Cause.** Each [further replay](second-missing-thing.md) finds one more missing file. After 16 of them the last crash counts as real, although that replay has just missed another file.

**Fix.** A replay that has missed a file which it was not given confirms no fault.

That [hid real faults](row-of-files-hides-a-bug.md), and [the full machine](../decisions/full-machine.md) has replaced it.

**Test.** The case `many_missing_files.py`.
