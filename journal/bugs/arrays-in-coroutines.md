# Stack arrays in coroutines lost their bounds

Ids: cc-7. Fixed. Ids: cc-5. Partly fixed.

An independent test of the compiler and the checks found it. A confirmed exploit passed if the client paused once, so that its coroutine yielded (cc-5). On a stack from `malloc`, no array was ever checked (cc-7).

**Cause.** `swapcontext` dropped all of a thread's records. An address in the heap was always taken for a block's.

**Fix.** Compiled code sets its stack's records aside before `swapcontext`, and takes them back afterwards. They wait outside the stack, which a library may already have copied away. An address in the block that holds the running stack is first looked for among the variables.

For a call inside a library that `cordon cc` did not compile, the wrapper of `swapcontext` does both halves before the switch. It takes records back only if the context still has the stack pointer and the return address that it was saved with. That costs a lock and a copy at each switch of a stack that has records.

**What is left.** A switch by hand-written code or by `longjmp` still drops the records of suspended coroutines. So does an unchecked library that resumes one by `setcontext`, by `uc_link` or from a copy of its context. Nothing says when such a stack is abandoned, and a record that outlived its frame would block legitimate requests.

Copying the records at each `setjmp` was considered, and not built. After a hand-written switch the thread's list also has other coroutines' records, and a later `longjmp` would bring those back after their frames had ended.

**Test.** `array_after_a_yield`, `array_after_a_yield_in_a_library` and `array_on_a_stack_from_the_heap` in `crates/native/compiler/tests/programs/disguises.cpp`. The rest is `an_array_is_checked_after_a_yield_by_longjmp` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
