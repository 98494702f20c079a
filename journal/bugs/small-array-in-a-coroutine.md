# Small stack arrays had no bounds on a stack from the heap

Ids: cc-380. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** The guard allowed a confirmed overrun of `char name[8]` on such a stack, and a detector answered it. Ten ways to copy were all missed. An array of nine bytes was checked. Release 0.2.0 checks no array there.

**Cause.** A variable of up to eight bytes on such a stack was taken for a part of the block, so that a library can copy the stack from a scalar's address. The runtime could not tell a scalar from an array.

**Fix.** A frame's layout now says which of its variables are or hold arrays of several elements. It uses spare bits of its last entry, which earlier runtimes ignore. Only the others are taken for a part of the block.

**Cost.** Servers need a new build. There are bits for 29 variables of a frame, and a small array after those is treated as before.

**Test.** `testing/known-bugs/run cc-380`, and `a_small_array_has_bounds_on_a_stack_from_the_heap` in `crates/native/compiler/tests/compiler/overruns.rs`.
