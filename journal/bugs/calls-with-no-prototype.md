# A call of the C library with no prototype was not checked

Ids: cc-60. Fixed.

An independent attack on the fixes of the checks found it. A detector served a heap overrun by a `read` that the program had never declared.

**Cause.** Such a call has another type than its callee, so the pass took it for an indirect one.

**Fix.** The pass gives it its callee's type, if that callee is one that it knows.

**Test.** `a_call_with_no_prototype_is_checked` in `crates/native/compiler/tests/compiler/overruns.rs`.
