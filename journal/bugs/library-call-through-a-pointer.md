# A call of the C library through a pointer is not checked

Ids: clients-140. Partly fixed.

**Found by** an independent test of protected servers.

**How it showed.** A server had `memcpy` in a table of functions. A variant copied 200 bytes through it into the 8-byte block that a signature named, and was answered. A direct call was stopped.

**Cause.** `calleeOf` in `pass/library.cpp` knows only direct calls. The manual lists no such limit.

**Fix.** Checked code compares the target of a call through a pointer with `memcpy`, `memmove`, `memset`, `strcpy`, `strncpy`, `strcat` or `strncat`, if the types match. It then makes a direct call, which is checked under that place's own name. A wrapper would have changed the function's address, and given all its callers one name. Each such call costs up to four comparisons while armed.

**What is left.** The library's other functions, such as `sprintf` and `read`, are still unchecked through a pointer.

**Test.** [`library_call_through_a_pointer.py`](../../testing/known-bugs/cases/servers/library_call_through_a_pointer.py), and the cases `indirect_` in `crates/native/compiler/tests/programs/disguises.c`. The rest is `sprintf_is_checked_through_a_pointer` in `compiler/known_bugs.rs`, which is expected to fail.
