# Stack arrays in coroutines lost their bounds

Ids: cc-7. Fixed. Ids: cc-5. Partly fixed.

An independent test of the compiler and the checks found it. A confirmed exploit passed if the client paused once, so that its coroutine yielded (cc-5). On a stack from `malloc`, no array was ever checked (cc-7).

**Cause.** `swapcontext` dropped all of a thread's records. An address in the heap was always taken for a block's.

**Fix.** Compiled code sets its stack's records aside before `swapcontext`, and takes them back afterwards. They wait outside the stack, which a library may already have copied away. An address in the block that holds the running stack is first looked for among the variables.

**What is left.** A switch by hand-written code, by `longjmp`, or inside a library that `cordon cc` did not compile, still drops the records of suspended coroutines. Nothing says when such a stack is abandoned, and a record that outlived its frame would block legitimate requests.

**Test.** `array_after_a_yield` and `array_on_a_stack_from_the_heap` in `crates/native/compiler/tests/programs/disguises.cpp`. The rest is `an_array_is_checked_after_a_yield_in_a_library` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
