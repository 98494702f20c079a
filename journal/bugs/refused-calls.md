# An exploit is allowed behind a system call that the sandbox refuses

Ids: sandbox-43. Partly fixed.

**How it showed.** A harness made an overrun only if `inotify_init1`, `shmget`, `timer_create` or `io_uring_setup` succeeded. Its bug had a signature, and `check` gave each exploit a plain `allow`.

**Cause.** The sandbox's filter fails any call that it does not list with `ENOSYS`, so that the C library falls back to an older one. Nothing noted that the request had then taken a path that no server takes.
The twin [ended the replay there](../decisions/real-builds.md#system-calls).

**Fix.** Thirteen calls that make something which the sandbox lacks now end a harness's request, which is then `unchecked`. They are in `replay/requests.c`.

**Still open.** Any other refused call, such as `getpriority`, still just fails. So does each of the thirteen during start-up, or in a build from before this fix. A fault on the error's path can also be signed.

| Option | Verdict |
|---|---|
| Trap every refused call that the C library has no fallback for | The whole fix, and not built. Only the supervisor has the list, and a stored build's library would return a wrong result for a call that it does not expect |

**Tests.** `calls.rs` of `cordon-sandbox`, which has the expected failure too.
