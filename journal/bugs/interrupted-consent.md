# A replay's `kill` could fail with `EINTR`

Ids: sandbox-501. Fixed.

**Found by** a reviewer, who compared the sandbox with seccomp_unotify(2).

**How it showed.** A correct server with a `SIGCHLD` handler and no `SA_RESTART` killed eight children. In a replay one `kill` failed, the server crashed, and its harmless request was signed. That broke B2 and B4.

**Cause.** A signal interrupts a call that waits for the supervisor's consent. Two of the library's callers retried, and the others did not.

**Fix.** `raw_call` retries every call that the supervisor may hold up, by the supervisor's own list. A thread's `clone` is not diverted, so the library wraps that function too. A stored build needs `cordon upgrade`.

**Test.** The four cases of `amid_signals` in `kernel.rs`, for `kill`, `tgkill`, `memfd_create` and `clone`. Each is a false fault with 0.3.0.
