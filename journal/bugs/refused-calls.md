# An exploit is allowed behind a system call that the sandbox refuses

Ids: sandbox-43, sandbox-44. Partly fixed.

**How it showed.** A harness made an overrun only if `inotify_init1`, `shmget`, `timer_create` or `io_uring_setup` succeeded. Its bug had a signature, and `check` gave each exploit a plain `allow`.

**Cause.** The sandbox's filter fails any call that it does not list with `ENOSYS`, so that the C library falls back to an older one. Nothing noted that the request had then taken a path that no server takes.
The twin [ended the replay there](../decisions/real-builds.md#system-calls).

**Fix.** The supervisor tells the replay library which calls the kernel always takes. The library diverts all others, and reports any that it cannot answer. That includes an unknown `ioctl` or kind of socket, a signal to another process, and a harness's connection to a back end.
The limits on threads and files end a replay too, where they gave an error. Common calls such as `statx`, `times` and `capget` now work, and start-up may watch files with inotify. None of the six example servers meets a refusal as it starts, or in a benign request.

| The refusal comes | In a harness | In a server |
|---|---|---|
| After input | The replay ends, and only earlier faults count | The same, except for running another program |
| During start-up | `build` fails, and names the call, as the twin's did | `build` warns, and `check` always answers `unchecked` |

| Option | Result |
|---|---|
| List the calls that end a replay | Built first, with thirteen. It missed every other call, and all of a server's |
| Send refused calls to the supervisor's listener, which would cover stored builds | Reasoned. The first filter could then no longer fail them, so a start-up that made a listener of its own could make any call |
| Have the supervisor's filter trap or kill | Reasoned. A stored library returns a wrong result for a trap that it does not expect. A kill would override the library's own answers, and go unnoticed in a child |
| **Divert by default** | Chosen |
| Sign nothing for a server whose start-up meets a refusal, or after it runs a program | Reasoned. One that only asks whether it has io_uring, or that calls a helper, would have no protection |

Another program now counts as a missing file. On [the full machine](../decisions/full-machine.md) it seems to run, and to succeed with no output, and a crash counts only if it comes there too. So an unchecked `popen` is no longer signed, but nor is a crash that needs a helper to fail. Overflows were left out by reasoning: a client can often make a helper fail, and error messages are a common place for them.

**Still open.** A fault can be signed if it follows a refusal in start-up, if it is an overflow after a helper's failure, or if only the helper's output avoids it. A real host that refused the call would have that fault too. A stored build has its own library, which reports at most the thirteen calls.

**Failed attempt.** We built both remaining rules: no fault counts after a refusal in start-up, and an overflow counts only if it also comes when the helper succeeds. They ended the two false signatures. But the first left such a server with no signature for any bug, and failed `a_server_that_starts_without_a_refused_call_gets_signatures_but_the_guard_does_not_answer_for_it`. With the second, a real overflow behind a `grep` that finds nothing got 422, where it had been accepted. That attack and the harmless request differ only in the helper's real exit status, which neither the build nor the evidence has. Both rules were undone.

**The fix's cost, sandbox-44.** A bug that follows a refused call has no signature, even if the program ignores the error. A small server made one of 68 groups of calls, and then overran a block. At aa2868e5 every replay found the fault, and after the fix 25 did not.
The library now also answers reads of extended attributes, `mincore`, `getitimer`, `sockatmark`, an interface's address, and changes of priority. Later it gained POSIX timers, symbolic links, System V memory and namespaces. FIFOs, System V's semaphores and queues, timers of processor time and signals to other processes are among those left.
Going on after any refusal, once with an error and once as if the call had succeeded, was rejected by reasoning: in neither replay is the call's output written, so a correct program that uses it would fault in both. Going on with the error alone was built. It signed the bug behind an ignored result, but also a fault on the error's path, and so failed `a_server_is_judged_only_up_to_a_refused_call`.

**Tests.** `calls.rs` of `cordon-sandbox`, which has the expected failures too, and `every_call.c`.
