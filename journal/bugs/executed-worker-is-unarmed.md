# Five ordinary ways to execute a worker left it unarmed

Ids: cc-8. Partly fixed.

**Found by** an independent test of the compiler and its runtime.

**How it showed.** A worker served a confirmed exploit if it was started by `execvp` under another name, `system`, `posix_spawn` with `addclosefrom_np`, `execveat`, or `execv` after a bare `close_range`. The status said armed.

**Cause.** The table passed only through a few wrapped calls, and only straight to a program with the runtime.

**Fix.** Every program now inherits a spare copy of the table, which cannot be written and holds no input. The wrappers search the `PATH`, cover `execveat`, and keep a spawn's actions, `fcntl` and `syscall` from closing these descriptors. A runtime that lacks the mailbox opens the sidecar's through `/proc`. That needs the sidecar's user, so after a change of user a worker behind a shell enforces the table, but does not detect or count. If a wrapper has closed the table, the runtime opens the copy of its nearest ancestor.

**The limit.** Linux hides that copy from a worker that has also changed its user, as behind `sudo`. Such a worker stays unarmed: the wrapper closes descriptors so that it inherits nothing, and a table names a command to run. A sidecar that runs as root now looks for descendants that have the runtime and no table. While there is one, the server counts as not armed, and as no detector. Any other sidecar may not see them, and none sees a worker that has left the server's tree of processes.

**Cost.** Every program that a server starts has one more descriptor. A program with the runtime and no table makes four system calls for each ancestor as it starts. The sidecar reads the list of children of each of the server's threads about once a second, in at most 1% of its time.

**Test.** `a_server_that_executes_itself_stays_protected_and_no_other_program_gets_its_mailbox`, and the tests in `crates/tools/cordon/tests/sidecar/workers.rs`, of which one is an expected failure.
