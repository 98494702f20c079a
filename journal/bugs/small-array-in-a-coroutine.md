# Small stack arrays have no bounds on a stack from the heap

Ids: cc-380. Open.

**Found by** an independent test of protected servers.

**How it shows.** The guard allowed a confirmed overrun of `char name[8]` on such a stack, and a detector answered it. Ten ways to copy were all missed. An array of nine bytes was checked. Release 0.2.0 checks no array there.

**Cause.** `cordon_find_object` in `checks/faults.c` takes a variable of up to `sizeof(long)` bytes on such a stack for a part of the block, so that a library can copy the stack from a scalar's address.

**Test.** `testing/known-bugs/run cc-380` is an expected failure.
