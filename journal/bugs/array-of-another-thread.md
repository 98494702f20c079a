# A call of the C library could overrun another thread's stack array unnoticed

Ids: cc-381. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A request lent an array of 24 bytes to a thread, which copied 30 or 600 into it. A signature named the array. The armed server answered, and logged nothing. The sandbox called the shorter one clean, so such a bug was not signed either. That held for `memcpy`, `memset`, `strcpy`, `strncpy`, `strcat`, `sprintf`, `sscanf`, `read` and `write`. A loop was stopped. Release 0.2.0 does the same.

**Cause.** Other threads were searched only if the shadow of the address was marked. A range starts inside the array, where it is not, so no object was found.

**Fix.** `cordon_find_start` in `checks/faults.c` searches them if the range meets a mark. The limit on a read, and the trial of `sprintf`, use it too.

**Cost.** An armed server scans the shadow of a long range that lies in no known object, such as a mapped file. It scans only the first 256 KB of the range, so a call that starts further than that from the end of a lent array is still judged only at a named site. Servers need a new build.

**Test.** `testing/known-bugs/run cc-381`, and `a_call_is_checked_on_another_threads_array` in `crates/native/compiler/tests/compiler/overruns.rs`.
