# A count that a logged line stores outlasts a rewind

Ids: undo-384. Open.

**Found by** an independent test of protected servers.

**How it shows.** An attack was rewound, but a global that it had set by `%n` in a line for standard error kept its new value. `dprintf` and `syslog` do the same. Release 0.2.0 does not undo such a request at all.

**Cause.** The pass calls `cordon_undo_save_counts` only for the functions that format into memory. The others run with the log paused.

**Test.** `testing/known-bugs/run undo-384` is an expected failure.
