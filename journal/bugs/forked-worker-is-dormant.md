# A worker that was forked after a signature started dormant

Ids: cc-32, clients-70. Fixed.

**Found by** an independent test of the compiler and its runtime.

**How it showed.** A signed, overlong `recvfrom` overwrote the stack of 10 new workers of 10.

**Cause.** A master that takes no input never took up the table, and its worker did so only after its first read.

**Fix.** A process takes up the newest table before each fork. A test of that fix added `_Fork`, and a clone by `syscall` (clients-70). The C library's `clone` is not covered.

**Test.** [`forked_worker.py`](../../testing/known-bugs/cases/arming/forked_worker.py).
