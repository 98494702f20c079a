# A null pointer that only made a system call fail was a fault

Ids: cc-264. Fixed.

**Found by** a comparison of failing calls with a plain build, after a review had noted it under K15.

**How it showed.** `write(socket, NULL, 5)` and `fopen(NULL, "r")` return an error in a plain build, and the program goes on. With every check armed they were wild accesses, which a replay would confirm.

**Cause.** Their buffers were checked as the program's own accesses are.

**Fix.** A null buffer counts as empty for `write`, `pwrite`, `send`, `sendto`, `getrandom` and the parts of `writev` and `sendmsg`, and a null path is not read for `fopen`. The kernel touches no byte there, so nothing can change or leak.

A null message or list of parts for `sendmsg`, `recvmsg`, `recvmmsg` or `readv` is still a fault, since the undo log reads it first. That remains a part of [K15](real-faults-in-legitimate-requests.md).

**Test.** `null_pointers_are_given_to_the_kernel` in `crates/native/compiler/tests/programs/habits.c`.
