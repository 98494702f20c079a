# All imagined files are one file

Ids: verdict-182. Fixed.

**Found by** an independent test of the rule for files that a replay lacks.

**How it shows.** A harmless request is signed if it takes for granted that it can lock two files which the build lacks. An overflow is no fault if it follows a wait for two such locks. Nor is it if the server first appends to a missing log, and then needs another missing file to be absent or empty.

**Cause.** A regression from [the full machine](../decisions/full-machine.md). Every imagined path leads to `/.cordon/stand-in`, so they share locks and contents.

**Fix.** Each imagined path has a file of its own. Only those beyond 128 changed files, or 16 in a server that has forked, still share one.

**Test.** The case `imagined_files_share_a_lock.py`.
