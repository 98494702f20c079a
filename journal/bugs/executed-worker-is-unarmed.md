# Five ordinary ways to execute a worker left it unarmed

Ids: cc-8. Partly fixed.

**Found by** an independent test of the compiler and its runtime.

**How it showed.** A worker served a confirmed exploit if it was started by `execvp` under another name, `system`, `posix_spawn` with `addclosefrom_np`, `execveat`, or `execv` after a bare `close_range`. The status said armed.

**Cause.** The table passed only through a few wrapped calls, and only straight to a program with the runtime.

**Fix.** Every program now inherits a spare copy of the table, which cannot be written and holds no input. The wrappers search the `PATH`, cover `execveat`, and keep a spawn's actions, `fcntl` and `syscall` from closing these descriptors. A runtime that lacks the mailbox opens the sidecar's through `/proc`. That needs the sidecar's user, so after a change of user a worker behind a shell enforces the table, but does not detect or count. A wrapper that was built without the runtime can still close the table, and nothing shows that. Looking for the table in the worker's ancestors is left to try.

**Cost.** Every program that a server starts has one more descriptor.

**Test.** `a_server_that_executes_itself_stays_protected_and_no_other_program_gets_its_mailbox`, and the tests in `crates/tools/cordon/tests/sidecar/workers.rs`, of which one is an expected failure.
