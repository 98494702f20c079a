# Small differences from a plain build

Ids: cc-35. Partly fixed.

An independent test of the compiler and the checks found it. Six rare but correct programs differed while dormant.

**Cause.** A wrapper's first use cleared `dlerror`. The runtime's `realloc` refused the blocks of a program that wraps only `malloc` and `free`. `mallinfo2` missed the heap. The stand-in for `read` bypasses `--wrap=read`. `mlockall` counts the reserved addresses. A child of `vfork` shares the runtime's table of handlers.

**Fix.** The first three are fixed: names are looked up at start, such a program's other calls go to the C library, and the runtime defines `mallinfo2`.

If a program is linked with `--wrap=read` or the like, `cordon cc` sends the stand-in's calls to its wrapper. Such a read takes no checkpoint, like [one in an unchecked library](reads-with-no-checkpoint.md). A signal's default action now has its own handler in the kernel, so a child of `vfork` that resets SIGSEGV writes nothing to the table.

**What is left.** A child of `vfork` that installs a handler of its own still replaces its parent's. `--wrap` is still bypassed in the link of a shared library. `mlockall` needs privilege, because the kernel compares its limit with all of a process's addresses, and the runtime's own tables pass the usual 8 MB.

**Test.** `a_loaders_error_outlasts_other_calls`, `the_heap_is_measured`, `a_program_may_have_its_own_malloc`, `a_wrapped_read_reaches_its_wrapper` and `a_child_of_vfork_leaves_its_parents_crash_handler` cover the fixes. Of the rest, only the first has a test: `a_child_of_vfork_installs_no_handler_in_its_parent` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
