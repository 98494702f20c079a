# A call of the C library through a pointer is not checked

Ids: clients-140. Partly fixed.

**Found by** an independent test of protected servers.

**How it showed.** A server had `memcpy` in a table of functions. A variant copied 200 bytes through it into the 8-byte block that a signature named, and was answered. A direct call was stopped.

**Cause.** `calleeOf` in `pass/library.cpp` knows only direct calls. The manual lists no such limit.

**Fix.** Checked code compares the target of a call through a pointer with `memcpy`, `memmove`, `memset`, `strcpy`, `strncpy`, `strcat` or `strncat`, if the types match. It then makes a direct call, which is checked under that place's own name. A wrapper would have changed the function's address, and given all its callers one name. Each such call costs up to four comparisons while armed.

It now does the same for 25 more that fill a buffer or send one, such as `sprintf`, `read` and `send`, and for any checked function whose address the same source file takes. `pass/indirect.cpp` lists them. A call costs up to six comparisons, and one for each such address.

So are the eight that programs pass as callbacks for a table's keys: `strlen`, `strnlen`, `strdup`, `strcmp`, `strncmp`, `strcasecmp`, `strncasecmp` and `memcmp`. A call of a C++ method is compared with none.

**What is left.** Any other function, such as `atoi` or `strstr`, is unchecked through a pointer that another source file took. Over a hundred have rules, and each of a program's own calls would get a dozen comparisons, with their checks.

**Test.** [`library_call_through_a_pointer.py`](../../testing/known-bugs/cases/servers/library_call_through_a_pointer.py), `the_library_is_checked_through_a_pointer_from_elsewhere` in `crates/native/compiler/tests/compiler/overruns.rs`, and the cases `indirect_` and `measuring_` in `programs/disguises.c`. The rest is `atoi_is_checked_through_a_pointer_from_elsewhere` in `compiler/known_bugs.rs`, which is expected to fail.
