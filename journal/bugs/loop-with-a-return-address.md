# A running loop with a `__builtin_return_address` is never armed

Ids: clients-132. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** An `xmalloc` that names its caller when memory runs out was inlined into a server's main loop. A confirmed overrun in that loop overwrote the next block, while the status said armed. A restart armed it.

**Cause.** `findResumePoints` gives up each point from which a call that `needsOwnFrame` can be reached. In a loop that is every point, even if the call never runs.

**Fix.** The resumed copy asks for the return address one frame further up, and its original keeps a frame pointer. [`va_start`](loop-with-variable-arguments.md) had the same effect.

**Test.** [`loop_with_a_return_address.py`](../../testing/known-bugs/cases/arming/loop_with_a_return_address.py), and `a_running_function_is_armed_and_still_knows_its_caller` in `crates/native/compiler/tests/compiler/overruns.rs`.
