# Some correct programs still fault in the sandbox, and some crashes are called clean

Ids: none. Open.

**How it showed.** In a review of the fixes for [the C library](bug-library-unlike-glibc.md) and for [pointers](bug-native-pointers.md), programs that run cleanly under AddressSanitizer had a fault in the sandbox. Such a fault can get a signature. They relied on:

- the precision, range or size of a `long double`, the sign of a NaN, or the exact rounding of `strtof`;
- a file that every server has and `files` does not list, such as `/proc/self/status`, `/dev/zero` or `/tmp`, or on a folder not existing;
- a handler that recovers from `SIGFPE` or `SIGSEGV`, or `siglongjmp` restoring the signal mask;
- a tag in the low bit of a function pointer, an address being below 2^47, or a pointer copied as 6 bytes;
- variadic arguments read in another order than they were passed, or a struct passed where the callee takes an integer;
- `EBADF` from a closed descriptor, `FD_CLOEXEC`, an error-checking mutex, the value that `isalpha` returns, a process id above 1, an environment that is not empty, or a date after 2023.

The other way round, an access to pages that `munmap` has removed, or that `mmap` or `mprotect` has protected, kills a server and is clean in the sandbox. So is a division of vectors by zero.

**Cause.** The sandbox differs from a server in these ways, and does not notice that the program depends on them.

**The fix to try.** None has been tried. Ending the replay at every such use would leave real servers unchecked: Redis installs a handler for `SIGSEGV`, and computes with `long double`. A `long double` could be computed in software, function pointers could be spaced 16 apart, and pages could be poisoned.

**Test.** The five expected failures in `crates/sandbox/tests/fidelity.rs`.
