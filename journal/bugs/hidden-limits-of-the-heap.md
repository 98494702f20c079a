# The heap had limits that no document gave

Ids: cc-13. Fixed.

An independent test of the compiler and the checks found it. `malloc` failed after 42 GB of one size, for a second block of 12 GB, and for any of 16 GB.

**Cause.** Each size has 48 GB of addresses, and grew by two slots at a time.

**Fix.** A size grows by one slot, and a full one hands over to the sizes up to twice as large.

A block of 8 GB or more that finds no slot gets a mapping of its own, which the kernel grants or refuses as it would in a plain build. A tag cannot describe it, so it is not checked. A harness still refuses it, so that all hosts agree.

**Test.** `many_large_blocks_of_one_size` in `crates/native/compiler/tests/programs/ordinary.cpp`, and `a_block_may_have_16_gb` in `compiler/ordinary.rs`.
