# Small differences from a plain build

Ids: cc-35. Partly fixed.

An independent test of the compiler and the checks found it. Six rare but correct programs differed while dormant.

**Cause.** A wrapper's first use cleared `dlerror`. The runtime's `realloc` refused the blocks of a program that wraps only `malloc` and `free`. `mallinfo2` missed the heap. The stand-in for `read` bypasses `--wrap=read`. `mlockall` counts the reserved addresses. A child of `vfork` shares the runtime's table of handlers.

**Fix.** The first three are fixed: names are looked up at start, such a program's other calls go to the C library, and the runtime defines `mallinfo2`.

If a program is linked with `--wrap=read` or the like, `cordon cc` sends the stand-in's calls to its wrapper. Such a read takes no checkpoint, like [one in an unchecked library](reads-with-no-checkpoint.md). The same holds for a shared library, and for position-independent code in a program. Their references to the stand-in are weak, so the code that redirects it is always linked.

Each signal handler has an entry of its own, whose address the kernel keeps, and so does the default action. So a child of `vfork` changes nothing of its parent's. Only a program with over 191 different handlers goes back to a table by signal.

**What is left.** `mlockall(MCL_CURRENT)` needs privilege, or no limit on locked memory. The kernel compares that limit with all of a process's addresses, and the shadow alone has 16 TB. The call returns its error at once. Locking the program's mappings one by one would not serve the usual `MCL_FUTURE`, under which the undo log could not be mapped when a signature came.

**Test.** `a_loaders_error_outlasts_other_calls`, `the_heap_is_measured`, `a_program_may_have_its_own_malloc`, `a_wrapped_read_reaches_its_wrapper`, `position_independent_code_and_libraries_reach_their_wrappers`, `a_child_of_vfork_leaves_its_parents_crash_handler` and `a_child_of_vfork_installs_no_handler_in_its_parent` cover the fixes. The rest has no test, since no design avoids it.
