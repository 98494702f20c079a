# A call of the C library can overrun another thread's stack array unnoticed

Ids: cc-381. Open.

**Found by** an independent test of protected servers.

**How it shows.** A request lent an array of 24 bytes to a thread, which copied 30 or 600 into it. A signature named the array. The armed server answered, and logged nothing. The sandbox called the shorter one clean, so such a bug is not signed either. That held for `memcpy`, `memset`, `strcpy`, `strncpy`, `strcat`, `sprintf`, `sscanf`, `read` and `write`. A loop was stopped. Release 0.2.0 does the same.

**Cause.** `cordon_find_object` in `checks/faults.c` searches other threads only if the shadow of the address is marked. A range starts inside the array, where it is not, so `look_closely` finds no object.

**Test.** `testing/known-bugs/run cc-381` is an expected failure.
