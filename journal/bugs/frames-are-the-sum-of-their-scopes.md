# A frame was the sum of its scopes, so a correct server overflowed its stack

Ids: cc-4. Fixed.

An independent test of the compiler and the checks found it. A recursive function with a buffer in each of 24 cases took 24 times its plain stack. A legitimate request killed a dormant server, and was signed on a detector.

**Cause.** Variables are on record for their whole call, so none could share a place.

**Fix.** Variables whose scopes never overlap share a place, if that saves a third of the frame and 512 bytes. Each stores its number before the place when its scope starts, so the runtime always knows the exact bounds and name, even in a call that began while dormant, or after a rewind. That costs one store for each such scope. A use after a scope is no longer seen once another variable has taken the place, unless [a signature names it](variable-in-a-shared-place.md).

**Test.** `scopes_share_a_place` in `crates/native/compiler/tests/programs/stacks.c`. The `shared_` cases of `disguises.cpp` show that the bounds stay exact.
