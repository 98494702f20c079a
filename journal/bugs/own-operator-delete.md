# A program's own `operator delete` got legitimate requests signed

Ids: cc-2. Fixed.

An independent test of the compiler and the checks found it. A correct server put a header before each block in its `operator new`. Every `delete` was then a bad free, which was signed and dropped on every host.

**Cause.** The check before `free` or `delete` assumed that the runtime's allocator would get the pointer.

**Fix.** That check now only notes the site and a suspect address. The runtime's own `free` and `realloc` raise the fault, if that very address reaches them. This also covers `--wrap=free` and a program's own `free`. Bugs keep their names, since the outermost call is blamed.

**Test.** `an_own_operator_delete` in `crates/native/compiler/tests/programs/ordinary.cpp`.
