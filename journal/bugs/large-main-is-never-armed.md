# A large `main` was never armed while it ran

Ids: cc-37. Fixed.

**Found by** an independent test of the compiler and its runtime.

**How it showed.** An unoptimised C++ `main` with 140 lines of settings served a confirmed exploit 10 times of 10, while its status said that it was armed.

**Cause.** The pass dropped a place where a function could move to its checked copy, if the frame's addresses and live values passed 4,096 bytes.

**Failed attempt.** We first only passed them in the function's own frame. Compiling then took 40 s for 80 such lines, against 1.2 s, and over 100 s for 140.

**Fix.** Each padded variable has an address inside its storage, which counted as a live value at every place. That made the copy grow with the square of the function. The copy now works those addresses out once. A function that still needs over 4,096 bytes has a buffer in its own frame, at 8 bytes for each variable, so no place is dropped for its size. The original reproduction, with both its builds, takes 5 s.

**Test.** [`large_main.py`](../../testing/known-bugs/cases/arming/large_main.py), and `a_large_function_is_armed_while_it_runs` in `crates/native/compiler/tests/compiler/overruns.rs`.
