# A server that limits its own memory served nobody

Ids: user-2. Fixed.

An independent test that protected twenty real servers found it. vsftpd sets `RLIMIT_AS`, and Pure-FTPd sets `RLIMIT_DATA`. Every session ran out of memory, even while dormant.

**Cause.** The kernel counts the runtime's reserved addresses and untouched tables against those limits.

**Fix.** The runtime wraps `setrlimit`, `getrlimit` and `prlimit`. The kernel gets four times the limit, plus the runtime's share, and the program reads back what it set. The heap stops growing at twice the limit and 256 MB, so the limit still ends a runaway, though later. A program that is started by `exec` gets the soft limit that was asked for. One that is started by `posix_spawn` or `system` inherits the wider one.

**Test.** The three `a_limit_` cases in `crates/native/compiler/tests/programs/confined.c`.
