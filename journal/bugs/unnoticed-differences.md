# Some correct programs faulted in the sandbox, and some crashes were called clean

Ids: sandbox-23. Partly fixed. [A file that start-up misses](../decisions/unknown-bytes.md#the-limits) has an expected failure in `files.rs`.

The native engine left only files. A listing of a shared folder now counts as a miss, as does a constructor's, and `build` names every one. A crash counts only if it recurs after a start-up that finds those files, empty.
No replay can know what their contents would change. We tried signing no crash after a start-up that has missed a file. That ended the false signature, but also those of real crashes that have nothing to do with the file, as in `asking_for_a_missing_file_hides_no_real_fault`, and it failed two tests of `files.rs`. [Two of the six example servers](../decisions/missing-files.md) miss files there, so it was undone. The tests are in `fidelity.rs` and `files.rs`.

## Superseded: the WebAssembly engine

The rest of this file describes the engine that 0.2.0 deleted. None of it applies to the native sandbox.

**How it showed.** After the fixes for [the C library](library-unlike-glibc.md) and for [pointers](native-pointers.md), more programs that run cleanly under AddressSanitizer were found to have a fault in the sandbox. Such a fault can get a signature.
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
| That a file can be created, changed or found | A path is walked as the kernel walks it. Where the answer depends on what `files` does not describe, a request ends, and in a service that has `unlisted`, start-up fails the build unless that key names the path |
| The state of a descriptor, a pipe, a socket or an epoll set | It is kept. Using a descriptor that was never opened, or reading from a pipe or a socket, ends the replay |
| Any other call that always succeeded, such as `msync`, `madvise`, `fcntl`, `flock`, `setuid` or `sigaltstack` | Each checks its arguments and has its effect, or ends the replay. Settings that no call can read back succeed only during start-up |
| A mapping that is read-only, or pages that start-up has protected | An access that the protection forbids ends the replay |
| Variadic arguments that are read as another kind or in another order, or a struct that is passed or returned as a number | Each call carries the kinds of its arguments, and a mismatch ends the replay |
| The sign of a NaN | It is x86-64's and glibc's |
| The size of `struct stat` or another system type | The headers that define them are compiled as for x86-64 |
| The top bits of an address, in a variable or in another function | Taking them with a shift or a mask ends the replay, unless they only go into a hash or a field |
| A pointer's top bytes, read from memory in any way | [A fault counts only if it also happens with zeros there](../decisions/top-bytes.md) |
| A file that `files` lacks in one of the service's own folders | Start-up's search for it counts like any other: `build` warns, or with `unlisted` it fails. The warning no longer needs a benign request |

**Still open.** A pointer here has 63 bits, and on a server 47. Loads are now covered, but these remain:

- Only the thorough copy knows which bytes are a pointer's, and the guard runs it only after a fault. So an exploit that needs those bytes to be zero gets a plain `allow` ([`last_byte_then_another.py`](../../testing/known-bugs/cases/sandbox/last_byte_then_another.py)).
- A whole address in a 64-bit number keeps its top bits, since it may become a pointer again. Taking them by anything but a constant shift, mask or comparison can give a false fault.
- Writing zeros over a stored pointer's top bytes, or copying only the other six, changes nothing on a server. Here it gives a wild pointer.
- Top bytes are not followed through vectors, integers of over 64 bits or the out-of-bounds store, and a load of a floating-point number does not get zeros for them.
- They are not marked in the address of a frame, in a stale pointer to a stack variable whose slot has been reused, or in a number that is far from its object.

Narrower pointers would end all of these. They would have room for only 64 slots, and so need a table beside memory for their objects, which is another sandbox.

No list of differences can be known to be complete, and the reference has those that we know.
In a service without `unlisted`, a start-up that needs a file which `files` lacks gets only a warning, and its requests may then have false faults. [No build can prevent that](unlisted-was-required.md) while the key is optional.
With or without the key, a request that looks in one of the service's own folders, and a listing of such a folder, rest on the owner's word that `files` has all of it.

**Test.** `library.c`, `system.c`, `machine.c`, `top_bytes.c` and `differences.c`, which `crates/sandbox/tests/fidelity.rs` runs natively and in the sandbox, and `files.rs`. `glibc.rs` compares 4,000 computations with `long double`. The open parts are expected failures in `fidelity.rs`, and [`top_bytes_without_marks.py`](../../testing/known-bugs/cases/sandbox/top_bytes_without_marks.py) gets false signatures from a vector, a frame's address and a stale pointer.

**Cost.** The requests in the table that end the replay were checked before, and are now unchecked. In a server with a crash handler, that includes a null pointer inside an interpreter that uses `setjmp`.
A harness must open `/dev/null` for its client's socket. Each floating-point operation and variadic argument has a further check, as does each write in a program that calls `mmap`.
The second replay has [costs of its own](../decisions/top-bytes.md#cost), and leaves [some exploits unchecked](pointer-watch-stops-too-much.md). With `unlisted`, a path that start-up misses in the service's own folders must be named there, and a request that looks for it is then unchecked. Modules have a new format.
