# A running loop that calls `va_start` was never armed

Ids: cc-150. Fixed.

**Found by** reading the code for [a like bug](loop-with-a-return-address.md).

**How it showed.** A function with variable arguments waited for input in a loop, and walked its arguments in each turn. An overrun in that loop passed its signature until the function was called again.

**Cause.** `va_start` works only in the frame that was called, so the function never moved to its checked copy.

**Fix.** The original starts a list as it resumes, and the copy's `va_start` copies that. Such a function's frame is 24 bytes larger. One that is marked `ms_abi` still cannot resume there.

**Test.** `a_running_function_is_armed_and_still_has_its_variable_arguments` in `crates/native/compiler/tests/compiler/overruns.rs`.
