# A stack overflow was said to be in a function that never ran

Ids: servers-8. Fixed.

**How it showed.** On Redis, recursion in Lua's `lstrlib.c` was reported in `acl.c`.

**Cause.** The first function of the cycle, by name, gave the fault its place as well as its name.

**Fix.** The place is now the call that overflowed the stack, and the fault has no object. The bug is still named after the cycle, so overflows in one cycle share a signature.

**Test.** `a_stack_overflow_is_placed_in_a_function_that_ran` in `crates/sandbox/tests/overflows.rs`.

**Cost.** None.
