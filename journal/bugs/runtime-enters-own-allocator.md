# A server with its own `malloc` deadlocked after any signature

Ids: cc-26. Fixed.

An independent test of the compiler and the checks found it. Such a server worked while dormant, and answered nothing once it was armed, so a whole fleet would have hung at once.

**Cause.** The undo log and the check of depth each asked `pthread_getattr_np` for the stack's bounds at their first need. That call allocates, and the first need could come while the program's allocator held its lock.

**Fix.** `checks/depth.c` is now the one place that knows a stack's bounds, and it calls nothing that allocates or waits. The main thread's are measured at start. Another thread's are read from its descriptor in the C library. A trampoline in `pthread_create` would have missed the threads that the C library starts itself. If a later C library arranges its descriptor otherwise, the stack counts as unknown, and the test of recursion in a thread fails.

**Test.** `a_program_may_have_its_own_malloc` in `crates/native/compiler/tests/compiler/ordinary.rs`.
