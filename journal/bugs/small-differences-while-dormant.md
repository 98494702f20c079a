# Small differences from a plain build

Ids: cc-35. Partly fixed.

An independent test of the compiler and the checks found it. Six rare but correct programs differed while dormant.

**Cause.** A wrapper's first use cleared `dlerror`. The runtime's `realloc` refused the blocks of a program that wraps only `malloc` and `free`. `mallinfo2` missed the heap. The stand-in for `read` bypasses `--wrap=read`. `mlockall` counts the reserved addresses. A child of `vfork` shares the runtime's table of handlers.

**Fix.** The first three are fixed: names are looked up at start, such a program's other calls go to the C library, and the runtime defines `mallinfo2`.

**What is left** is `--wrap=read`, `mlockall` without privilege, and a child of `vfork` that resets SIGSEGV.

**Test.** `a_loaders_error_outlasts_other_calls`, `the_heap_is_measured` and `a_program_may_have_its_own_malloc` cover the fixes. Of the rest, only the first has a test: `a_wrapped_read_reaches_its_wrapper` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
