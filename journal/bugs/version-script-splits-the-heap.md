# A version script gave the program two heaps

Ids: undo-78. Fixed.

An independent attack on the fixes of containment found it. A dormant server that was linked with `{ global: main; local: *; };` never got a block from `calloc` back, and had 192 MB after 4,000 requests in place of 14. Those blocks were unchecked too. A program that defines `malloc` but not `free` leaked every block.

**Cause.** [The fix of cc-11](version-script-hides-the-runtime.md) lists `malloc` in a copy of the script, but GNU ld then exports it only under `-rdynamic`, which that fix's test happened to use. So the C library kept its own heap. [The fix of cc-66](flaws-in-the-fixes-of-the-checks.md) took that `malloc` for the program's, and passed `calloc` on to the C library, while `free` ignored such blocks.

**Fix.** `cordon cc` exports each of the runtime's functions by name. `global: *` hid them in the same way, so it is now treated like `local: *`, and is refused if the script names a version. `free` passes on the blocks that the other calls took from the C library.

**Test.** `a_version_script_leaves_the_program_one_heap`, `what_cannot_work_is_refused` and `a_program_that_defines_only_malloc_gets_its_blocks_back`, under `crates/native/compiler/tests/compiler`.
