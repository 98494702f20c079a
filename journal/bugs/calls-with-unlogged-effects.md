# Calls whose effects outlast a rewind

Ids: undo-16, undo-33, undo-41. Fixed.

**Found by** an independent test of containment, and an independent test of the core.

**How it showed.** A server jumped into an undone `setjmp`. 200 attacks leaked 200 passed descriptors. After a `vfork` child's `dup2`, the parent's log lines committed.

**Cause.** Each call was modelled with less than it does.

**The fix.** `setjmp` is logged, passed descriptors are closed, and a child of `vfork` changes no entry. Reading the other rows found three more: `strtok` now has a logged position, `setsockopt` commits on any socket but the owner's, and `perror` counts as a print. Not every row has a test of its own.

**Test.** Five scenes of `containment/calls.c`.
