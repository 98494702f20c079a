# A negative array size passed the signature for a huge one

Ids: cc-24. Fixed.

An independent test of the compiler and the checks found it. With `char copy[size]` signed for exhausting the stack, a size of -12000 moved the stack pointer up, and the client's bytes overwrote the caller's variables.

**Cause.** The test that precedes the runtime's check compared the size with a sign. A count whose product with the element's size wrapped around passed too.

**Fix.** The comparison has no sign, and a product that wraps counts as the largest size. Such a size is now a fault even on a stack whose bounds are unknown.

**Test.** The `size_` cases of `crates/native/compiler/tests/programs/disguises.c`.
