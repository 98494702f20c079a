# Stack arrays in coroutines lost their bounds

Ids: cc-7. Fixed. Ids: cc-5. Partly fixed.

An independent test of the compiler and the checks found it. A confirmed exploit passed if the client paused once, so that its coroutine yielded (cc-5). On a stack from `malloc`, no array was ever checked (cc-7).

**Cause.** `swapcontext` dropped all of a thread's records. An address in the heap was always taken for a block's.

**Fix.** Compiled code sets its stack's records aside before `swapcontext`, and takes them back afterwards. They wait outside the stack, which a library may already have copied away. An address in the block that holds the running stack is first looked for among the variables.

For a call inside a library that `cordon cc` did not compile, the wrapper of `swapcontext` does both halves before the switch. It takes records back only if the context still has the stack pointer and the return address that it was saved with. That costs a lock and a copy at each switch of a stack that has records.

A yield by `setjmp` or `getcontext` and then a jump is followed too. The jump sets the records aside, if they are still those that the first call saw, and that call's later return takes them back. After a hand-written switch the thread's list also has other coroutines' records, which must not come back once their frames have ended. So only an unbroken run is kept, in which under 2 KB parts each record from the last. A `setjmp` on a coroutine's stack costs one pass over the list.

**What is left.** A switch by hand-written code still drops the records of suspended coroutines. So does an unchecked library that yields by a jump, or resumes by `setcontext`, by `uc_link` or from a copy of its context. Nothing says when such a stack is abandoned, and a record that outlived its frame would block legitimate requests. A yield by a jump also loses the arrays on the thread's own stack, and those beyond 2 KB of frames that have none.

**Failed attempt.** We kept a coroutine's records across every jump. The library's yield then hid nothing, but `array_of_an_abandoned_task_rightly`, a correct program, had a fault once other code used the abandoned stack.

**Test.** `array_after_a_yield`, `array_after_a_yield_in_a_library` and `array_on_a_stack_from_the_heap` in `crates/native/compiler/tests/programs/disguises.cpp`, and `yields.c` beside it. The rest is `an_array_is_checked_after_a_yield_by_a_librarys_longjmp` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
