# A signature that arrived inside a `catch` made the next one fail

Ids: cc-68. Fixed.

An independent attack on the fixes of the checks found it. A function waited inside a handler while the server was armed. Its next `catch` of that type did not match.

**Cause.** Each function numbers the types that it catches in its own way, and the dormant function's numbers passed to its resumed copy.

**Fix.** Each landing pad of a function that can resume translates its number into one that all copies share. Working each number out where it is used was tried first, and failed, because the optimiser lets an earlier pad's number stand for the type.

**Test.** `a_signature_comes_inside_a_handler` in `crates/native/compiler/tests/programs/ordinary.cpp`.
