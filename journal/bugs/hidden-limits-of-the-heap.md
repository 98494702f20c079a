# The heap had limits that no document gave

Ids: cc-13. Partly fixed.

An independent test of the compiler and the checks found it. `malloc` failed after 42 GB of one size, for a second block of 12 GB, and for any of 16 GB.

**Cause.** Each size has 48 GB of addresses, and grew by two slots at a time.

**Fix.** A size grows by one slot, and a full one hands over to the sizes up to twice as large.

**What is left.** No block can have 16 GB, since a tag could not describe it. Such blocks need mappings and records of their own.

**Test.** `many_large_blocks_of_one_size` in `crates/native/compiler/tests/programs/ordinary.cpp`. The rest is in `compiler/known_bugs.rs`.
