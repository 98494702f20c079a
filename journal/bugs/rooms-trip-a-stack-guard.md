# Room for armed arrays tripped a server's own guard of depth

Ids: cc-34. Partly fixed.

An independent test of the compiler and the checks found it. Once a 32-byte array was signed, a server that allows 256 KB of stack refused a path of 12 parts. PostgreSQL failed two tests as a detector.

**Cause.** Each moved array takes 32 KB, and rooms and gaps could take an eighth of the stack.

**Fix.** The pass notices code that measures the stack: it takes a frame's address, reads the stack pointer, or uses a variable only for its position. Such a program gets at most 12 KB of gaps, and one room for a named array. A deeper overrun there that cannot be rewound ends the worker. With every check armed, PostgreSQL 15.20 then passed all 221 of its regression tests, with no fault. Rooms on a second stack were rejected without being built, since they would hide arrays from programs that scan or copy their stacks.

**What is left.** A guard inside a library that `cordon cc` did not compile is not noticed. It sees [at most 100 KB of rooms](rooms-exhaust-a-deep-stack.md) for each named array, and on a detector up to a sixteenth of the stack.

**Failed attempt.** We treated every program as one that measures its stack. The library's guard then passed, but unnamed arrays lost their room, and 13 tests of containment failed.

**Test.** `a_guard_measures_the_stack` in `crates/native/compiler/tests/programs/stacks.c`. The rest is `a_guard_in_a_library_sees_little_room` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
