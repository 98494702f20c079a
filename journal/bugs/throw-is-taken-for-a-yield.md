# A throw by `longjmp` in a coroutine is taken for a yield

Ids: cc-280. Fixed.

**Found by** an independent test of fixes to the checks. It was a regression since commit 5a563940.

**How it showed.** A coroutine has an outer and an inner handler of errors, by `setjmp`. One request throws to the outer after the inner has ended. A later attack throws to the inner, and its confirmed over-read of a stack array is then served. 35448d4e stopped it. A client can send both requests.

**Cause.** `cordon_stack_yield` takes the first throw for a yield, and sets records aside under the inner `jmp_buf`, where they stay. At the second throw `cordon_stack_land` finds them, and `restore` forgets all the live records before it sees that those belong to another call. If they do match, it still loses those beyond 2 KB of frames that have none.

**Fix.** Each new `setjmp` on a coroutine's stack drops whatever was set aside under its buffer. No jump may lead to the earlier call any more.

**Test.** The case `throw_is_taken_for_a_yield.py`, and `array_after_a_throw_past_a_handler` in `crates/native/compiler/tests/programs/yields.c`.
