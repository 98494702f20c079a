# Correct servers that fault when armed, or in a replay

Ids: checks-7, replay-9. Partly fixed.

**How it showed.** The twin's tests in `fidelity.rs` are correct C, and some faulted [in the native engine](native-harnesses.md). Real servers share both causes. None of [the six](six-servers.md) showed either.

| Id | Cause | Fix | Still open |
|---|---|---|---|
| checks-7 | A null pointer or a division by zero was raised before its signal, so a program whose handler recovers had a fault | If the thread has saved its signal mask with `sigsetjmp`, and the signal has a handler, the fault waits until the signal is about to end the process | A handler that recovers with plain `longjmp`, by throwing, or by changing the registers. At a site that a signature names, the fault never waits |
| replay-9 | A replay let every `fsync`, `flock`, `chmod`, `chown` and `utimensat` succeed, and did not tell `unlink` from `rmdir`. A program that relies on their errors took another path | They fail for a closed descriptor or the wrong kind of file, and after start-up for a missing path | A file or folder can be made in a missing folder, so that logs need no entry in `files`. Locks never conflict, modes are not kept, and a folder that is not empty can be removed |

**Rejected.** Waiting whenever the signal has a handler would close checks-7. But many servers have one that only reports the crash, as Redis does. A detector would then die of each null pointer that it now contains.

**Cost.** A thread that uses `sigsetjmp` for another purpose pays that price: until its bug has a signature, a null pointer or a division reaches the crash handler. If that exits without raising the signal again, the fault is hidden.

**Tests.** The `recovering_from` cases in `idioms.c`, the `whose_handler` cases in `bugs.c`, and `calls_on_files_fail_where_linux_refuses_them`. The open parts are in `known_bugs.rs` of `cordon-compiler` and of `cordon-replay`.
