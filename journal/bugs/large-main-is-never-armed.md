# A large `main` is never armed while it runs

Ids: cc-37. Open.

**Found by** an independent test of the compiler and its runtime.

**How it showed.** An unoptimised C++ `main` with 140 lines of settings served a confirmed exploit 10 times of 10, while its status said that it was armed.

**Cause.** The pass drops a place where a function could move to its checked copy, if the frame's addresses and live values pass 4,096 bytes.

**Left to try.** We tried passing them in the function's own frame. Compiling then took 40 s for 80 such lines, against 1.2 s, and over 100 s for 140, so we left it out. The resumed copy already grows with the square of the function: 20 lines take 1.9 s, and 40 take 8.1 s. Remove that growth first, or keep only the places inside a loop for such a function.

**Test.** [`large_main.py`](../../testing/known-bugs/cases/arming/large_main.py).
