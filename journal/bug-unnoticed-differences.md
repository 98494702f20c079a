# Some correct programs faulted in the sandbox, and some crashes were called clean

Ids: none. Partly fixed.

**How it showed.** After the fixes for [the C library](bug-library-unlike-glibc.md) and for [pointers](bug-native-pointers.md), more programs that run cleanly under AddressSanitizer were found to have a fault in the sandbox. Such a fault can get a signature.
The other way round, a use after `munmap` and a division of vectors by zero were clean.

**Cause.** The sandbox differed from a server in the ways below, and did not notice that the program depended on them.

**Fix.**

| The program relied on | Now |
|---|---|
| The precision, range or size of a `long double` | It is computed in software, as on x86-64, and parsed and printed exactly. Functions such as `sqrtl` end the replay |
| A file that `files` does not list, such as `/proc/self/status` or `/tmp` | A request that looks outside the service's own folders ends the replay. `/dev/zero` exists |
| A handler that recovers from `SIGFPE` or `SIGSEGV` | Such a fault ends the replay if its signal has a handler and a `setjmp` is in force. A handler that only logs a crash, as Redis's does, hides nothing elsewhere |
| `munmap` or `mprotect` | Pages that are unmapped at either end of a mapping are gone. A hole, or a protection that a request sets, ends the replay |
| A tag in a function pointer, or an address below 2^47 | These work. A pointer that is copied as six bytes ends the replay |
| A shift by its type's width or more, or a division of vectors | They behave as on x86-64 |
| `siglongjmp`, `EBADF`, `FD_CLOEXEC`, error-checking locks, `alarm`, `isalpha`'s value, `strtof`, `logb`, `nextafterf`, a repeated repetition in `regcomp`, a process id above 1, or `PATH` | They give glibc's answers |

**Still open.** These can still give a false fault, and no list of them can be complete.

- Start-up finds no unlisted file. Ending the replay there would refuse every real server, since each looks for optional files.
- Creating a file succeeds in any folder, and so do `chmod` and a `close` of a descriptor that was never opened. A harness relies on the first for logs, and on the last for its socket.
- C leaves the rest open: variadic arguments that are read out of order, a struct that is passed where the callee takes an integer, the sign of a NaN, and the size of a system type such as `struct stat`.
- An address has bits above its 47th, unless the program compares them with a constant at once. `msync` succeeds on pages that are not mapped.
- The replays that confirm a bug have [the date of 2023](bug-silent-other-path.md).

A write to a read-only mapping, and an access to pages that start-up has protected, are still called clean.

**Test.** `library.c`, `machine.c` and `differences.c`, which `crates/sandbox/tests/fidelity.rs` runs natively and in the sandbox. `glibc.rs` compares 4,000 computations with `long double`. Each open difference above, except the date, has an expected failure in `fidelity.rs`.

**Cost.** The requests in the table that end the replay were checked before, and are now unchecked. In a server with a crash handler, that includes a null pointer inside an interpreter that uses `setjmp`. Modules have a new format.
