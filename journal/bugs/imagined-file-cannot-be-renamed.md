# An imagined file cannot be renamed or deleted

Ids: verdict-181. Fixed.

**Found by** an independent test of the rule for files that a replay lacks.

**How it shows.** A harmless request is signed if it opens a file that the build lacks, renames it, and takes both for granted. `check` allows a confirmed exploit that first finds such a file with `access`, and then needs `rename`, `unlink`, `chmod` or `truncate` to succeed.

**Cause.** A regression from [the full machine](../decisions/full-machine.md). `imagine` returns the path of a stand-in, and no longer makes a file at the path that was asked for. Calls that change a file still find nothing there.

**Fix.** Each imagined path has a file of its own. Only those beyond 128 changed files, or 16 in a server that has forked, still share one.

**Test.** The case `imagined_file_cannot_be_renamed.py`.
