# A signature in CPython's sort blocked every sort with keys

Ids: cc-262. Fixed.

**Found by** CPython's own tests, run under changing sets of signatures for random places.

**How it showed.** Five files of tests failed. Each time a signature named one line of `binarysort`, and `list.sort(key=...)` was stopped there.

**Cause.** That line moves the values by their distance from the keys. A named site [may add a distance that it measures](distant-variant.md#jumps-that-can-be-told-from-a-variant), but the pass lost sight of the distance once a loop had moved the pointer on.

**Fix.** The pass follows the pointer back through the loop, if every path leads to the same sum. Unoptimised code keeps the pointer in memory, and remains a case of checks-21.

**Test.** `slid_across` in `crates/native/compiler/tests/programs/jumps.c`.
