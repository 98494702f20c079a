# A count that a logged line stores outlasts a rewind

Ids: undo-384. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** An attack was rewound, but a global that it had set by `%n` in a line for standard error kept its new value. `dprintf` and `syslog` do the same. Release 0.2.0 does not undo such a request at all.

**Cause.** The pass calls `cordon_undo_save_counts` only for the functions that format into memory. The others run with the log paused.

**The fix.** The pass calls it before those too, at the cost of a scan of each line's format.

**Tests.** `testing/known-bugs/run undo-384`, and `a_count_that_a_line_of_the_log_stores_is_undone`, in `containment/calls.c`.
