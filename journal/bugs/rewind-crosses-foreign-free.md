# A rewind brings back a block that another allocator has freed

Ids: undo-36. Fixed.

**Found by** an independent test of the core.

**How it showed.** With jemalloc linked, a stopped attack left a lasting use after free.

**Cause.** `delete` was trusted to reach the runtime's delayed `free`.

**The fix.** Freeing a block outside the runtime's heap commits, unless the callee keeps a log. It costs one short call for each `free`.

**Test.** `no_pointer_comes_back_to_a_block_that_another_allocator_has_freed`, in `containment/objects.cpp`.
