# Three kinds of plug-in broke a dormant server

Ids: cc-12. Fixed.

An independent test of the compiler and the checks found it. With `RTLD_DEEPBIND`, `free(strdup(...))` aborted. With `RTLD_LAZY`, a plug-in that mentions an absent function did not load. A constructor that awaited a thread hung.

**Cause.** Such a plug-in bound to the C library's own `free`. The pass took each callee's address, which binds it at once. A wrapper's first use called `dlsym`, which needs the loader's lock.

**Fix.** Before the first `dlopen` with `RTLD_DEEPBIND`, the runtime makes the C library's symbols for allocating and jumping lead to its own. Dropping the flag would have changed what else the plug-in binds to. A library's checked code reads its callees' addresses from variables that constructors fill, at the cost of one `dlsym` for each when it is loaded. A weak reference would not do, since it would hide real errors from the linker. Wrapped functions are looked up at start.

**Test.** The cases in `crates/native/compiler/tests/programs/plugins.c`.
