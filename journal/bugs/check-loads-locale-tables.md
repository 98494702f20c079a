# A rewind frees the locale tables that a check has loaded

Ids: undo-111. Fixed.

**Found by** a review of the runtime.

**How it showed.** An attack was the first to format `%ls`, with a capacity larger than its buffer. The next such request crashed the server.

**Cause.** The check's trial run of the format loaded the tables with the log open.

**The fix.** The log is paused for that run.

**Test.** `the_tables_that_a_check_has_loaded_outlast_a_rewind`, in `containment/calls.c`.
