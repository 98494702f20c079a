# Flaws in the first fixes of the checks

Ids: cc-62, cc-63, cc-64, cc-65, cc-66, cc-67. Fixed.

An independent attack on the fixes of the checks found it. A callee that only jumps through a null hook crashed a program at start (cc-62). A coroutine that copies its stack from an `int` got a signature (cc-63), while an over-read of one byte's variable did not (cc-64). A protected worker could not start after `setrlimit` (cc-65). `realloc(NULL, n)` ignored a program's own `malloc` (cc-66). A confined server died once it had lost both sidecars (cc-67).

**Cause.** The runtime took any such jump for the loader's. It knew the start of a copied stack by its size alone. The other three were paths that the first fixes missed.

**Fix.** The loader is asked instead. Such a start is a scalar with no real value, or any scalar on a stack from the heap. A program widens its limits at start. Every call of the allocator follows the program's own. A server with its own filter starts no sidecar, without opening `/proc` to find that out.

**Test.** `a_callee_may_only_jump_through_a_null_hook`, `a_coroutine_copies_its_stack`, `scalar_plainly`, `a_limit_reaches_a_protected_worker`, `a_program_may_have_its_own_malloc` and `a_filter_outlives_the_sidecar`, under `crates/native/compiler/tests`.
