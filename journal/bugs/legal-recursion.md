# Recursion that fits a native stack got a false signature

Ids: sandbox-5, servers-3. Fixed.

**How it showed.** An evaluator with 120 variables, a guaranteed tail call, a parser that limits its own stack, and a Lua pattern of 50,000 items on Redis were each blocked by every host, though they run natively.

**Cause.** A stack overflow was decided by an estimate of the frames from the source, which can be many times too high. Inlined buffers could also fill the module's own stack.

**Fix.** `build` compiles each file that has a recursive function as the native program with AddressSanitizer is compiled, and reads from the result what each call keeps on the stack. Only 9 MB of those frames is a fault. From 7 MB, or from 8 MB by the old estimate, the request is unchecked. So is one that measures its stack far down a recursion. A recursive function no longer inlines a callee with a large frame.

A bound from the source alone would be simpler. But it can count little more than 16 bytes for a frame with no array, and most real overflows would then be unchecked.

**Test.** `recursion_that_fits_a_native_stack_is_never_a_fault` in `crates/sandbox/tests/fidelity.rs`. `recursion.rs` still shows, unchanged, that real overflows are faults.

**Cost.** A build compiles those files once more: 98 of Redis's and 105 of nginx's. An overflow by less than 1 MB is unchecked, as is one that only an unoptimized build has. A request that recurses deeply runs in both copies of the program. One can fill 96 MB of the module's stack and earn 604 million steps, where it was 32 MB and 268 million.

**Review.** A recursion through frames of four sizes still had a false fault at 9 MB, because AddressSanitizer keeps a megabyte of each size off the stack. The limit now rises by 1 MB for each further size among the frames beyond 7 MB. Sizes that occur only before that depth are not counted.

Two ordinary recursions that overflow by far had become unchecked. In one, a function with a large frame inlines a helper of which a small copy also remains, so the depth is now also counted by the frames of the functions that are called. In the other, the optimizer turns a call through a pointer into a direct one. Both have tests in `overflows.rs`. An overflow is still unchecked if the recursion passes through `qsort`, uses the address of a local variable as a number, or compares the addresses of two.
