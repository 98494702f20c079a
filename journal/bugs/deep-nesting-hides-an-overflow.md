# Deep nesting hid a confirmed stack overflow

Ids: cc-6. Fixed.

An independent test of the compiler and the checks found it. Behind 8,200 brackets, a confirmed exploit overwrote the next variable.

**Cause.** A thread's list held 8,192 frames, and later ones went unchecked.

**Fix.** The list starts with 1,024 records, and grows eightfold when it is full. A client can now choose its length, so all but the newest 1,024 records are searched by bisection.

**Test.** `array_under_deep_nesting` and `lent_to_a_deep_call` in `crates/native/compiler/tests/programs/disguises.cpp`.
