# With `_FORTIFY_SOURCE`, a contained attack aborted the server

Ids: undo-38. Fixed.

An independent test of real servers and their clients found it. An overrun that could not be rewound had its array enlarged, and the server then died of SIGABRT.

**Cause.** The fortified call still had the array's old size.

**Fix.** A fortified call gets no bound if containment has just let that very access go ahead. Lifting it always would take the C library's protection from bugs that have no signature yet. Armed code pays one call of the runtime for each fortified call.

**Test.** `a_fortified_call_may_use_the_room` in `crates/native/compiler/tests/containment/enlarging.rs`.
