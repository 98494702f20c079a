# Armed code made no tail calls, so a legitimate request was signed

Ids: cc-27. Fixed.

An independent test of the compiler and the checks found it. A parser whose states hand on with `return next(...)` exhausted a detector's stack.

**Cause.** The records of variables and the undo log each put code between the last call and the return.

**Fix.** A call that a plain build makes a jump is now treated as `musttail`. Doing so everywhere failed three tests of containment, because a handler that reads and then jumps seemed to have ended. So the frame that containment watches makes an ordinary call, until a quarter of the stack is in use. So does a call through a pointer that leaves compiled code, which keeps the name of a crash there. Each such call costs armed code one call of the runtime. At first that call made Redis's `sdsfree` seem to do more than free its block, and a contained use after free ended the worker. `blocks.c` in the tests of containment now has such a function. A call between functions of different types stays ordinary if it passes arguments on the stack.

**Test.** The three `states_` cases in `crates/native/compiler/tests/programs/stacks.c`.
