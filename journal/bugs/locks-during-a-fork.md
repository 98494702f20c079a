# A fork could hang a server with threads

Ids: cc-14, cc-29. Fixed.

An independent test of the compiler and the checks found it. A detector hung when SIGCHLD arrived during `fork` (cc-14). A dormant server hung when a fork met `fflush(NULL)` and `getline` (cc-29).

**Cause.** The runtime holds all its locks across a fork. A handler's check then waited for one of them. And `fork` waits for the list of streams, whose holder could be waiting for the heap.

**Fix.** A process with threads takes the list of streams first, and blocks signals until the locks are free. That adds two system calls to its forks. Loading a library had the same flaw with a handler that reads, and now sets the flag that such a handler tests. `checks/checks.h` states the runtime's rules for re-entry, signals, forks and unloading.

**Test.** Both cases in `crates/native/compiler/tests/programs/forks.c`.
